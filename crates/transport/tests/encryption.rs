//! What a proxy between a reader and a holder can see and change, for each pair of designs.

mod common;

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use common::*;
use kvfleet_config::{Config, Encryption};
use kvfleet_protocol::{Block, BlockKey, FetchReply, MAX_FRAME_BYTES, ReplyFrame, Role, Tier};
use kvfleet_transport::{
    BlockMemory, BufferPool, Connection, DataClient, DataConnection, Endpoint,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const KEYS: [BlockKey; 3] = [BlockKey([1; 16]), BlockKey([2; 16]), BlockKey([3; 16])];
const LENGTHS: [u32; 3] = [200_000, 1000, 65_536];
/// The reader's design and the holder's.
const DESIGN_PAIRS: [[Encryption; 2]; 4] = [
    [Encryption::PerBlock, Encryption::PerBlock],
    [Encryption::PerBlock, Encryption::Tls],
    [Encryption::Tls, Encryption::PerBlock],
    [Encryption::Tls, Encryption::Tls],
];

fn build_values() -> [Vec<u8>; 3] {
    LENGTHS.map(|length| {
        let mut value = vec![0; length as usize];
        kvfleet_model::fill_block(length.into(), &mut value);
        value
    })
}

/// One direction of the proxy's latest connection.
#[derive(Default)]
struct Capture {
    bytes: Vec<u8>,
    flipped_offset: Option<usize>,
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    capture: &Mutex<Capture>,
) -> io::Result<()> {
    capture.lock().bytes.clear();
    let (flipped_offset, mut offset) = (capture.lock().flipped_offset, 0);
    // An odd size, so that reads end inside record headers and chunks.
    let mut buffer = [0; 1021];
    while let byte_count @ 1.. = reader.read(&mut buffer).await? {
        let bytes = &mut buffer[..byte_count];
        if let Some(byte) =
            flipped_offset.and_then(|flipped| bytes.get_mut(flipped.checked_sub(offset)?))
        {
            *byte ^= 1;
        }
        offset += byte_count;
        capture.lock().bytes.extend_from_slice(bytes);
        writer.write_all(bytes).await?;
    }
    Ok(())
}

/// A holder that stores the run of each request, if it is valid, and answers with that run.
struct Fixture {
    endpoints: [Endpoint; 2],
    client: DataClient,
    memory: BlockMemory,
    proxy_address: SocketAddr,
    /// To the holder, and from it.
    captures: Arc<[Mutex<Capture>; 2]>,
    stored: Arc<Mutex<Vec<Block>>>,
    send_limit: watch::Sender<u64>,
}

impl Fixture {
    async fn start(base_config: &Config, designs: [Encryption; 2]) -> Self {
        let [reader_config, holder_config] = designs.map(|encryption| {
            let mut config = base_config.clone();
            config.transport.encryption = encryption;
            config
        });
        let reader = bind_endpoint(&reader_config, Role::Scheduler, &[]).await;
        let holder = bind_endpoint(&holder_config, Role::Scheduler, &[]).await;
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let holder_address = holder.get_listen_address();
        let fixture = Self {
            client: reader.create_fetch_client().with_zero_copy(true),
            endpoints: [reader, holder],
            memory: create_block_memory(&reader_config),
            proxy_address: proxy.local_addr().unwrap(),
            captures: Arc::default(),
            stored: Arc::default(),
            send_limit: watch::Sender::new(u64::MAX),
        };
        let (stored, send_limit) = (fixture.stored.clone(), fixture.send_limit.subscribe());
        fixture.endpoints[1].set_data_handler(move |incoming| {
            let DataConnection::Fetch(mut connection) = incoming else {
                panic!("expected a fetch connection")
            };
            connection.set_send_limit(send_limit.clone());
            tokio::spawn(echo_run(
                connection,
                create_block_memory(&holder_config),
                stored.clone(),
            ));
        });
        let captures = fixture.captures.clone();
        tokio::spawn(async move {
            while let Ok((mut reader, _)) = proxy.accept().await {
                let mut holder = TcpStream::connect(holder_address).await.unwrap();
                reader
                    .set_nodelay(true)
                    .and(holder.set_nodelay(true))
                    .unwrap();
                let ((from_reader, to_reader), (from_holder, to_holder)) =
                    (reader.split(), holder.split());
                tokio::select! {
                    _ = forward_bytes(from_reader, to_holder, &captures[0]) => {}
                    _ = forward_bytes(from_holder, to_reader, &captures[1]) => {}
                }
            }
        });
        fixture
    }

    /// Sends the values, and returns the connection at the start of the answering run.
    async fn put_values(&self) -> io::Result<Connection> {
        let values = build_values();
        let segments = values
            .each_ref()
            .map(|value| [&value[..999], &value[999..]]);
        let segments = segments.each_ref().map(|segments| &segments[..]);
        let exchange = (self.client).exchange_with::<ReplyFrame>(
            self.proxy_address.into(),
            &KEYS,
            &KEYS,
            &segments,
        );
        Ok(exchange.await?.0)
    }

    /// Returns the blocks that the reader would store after a round trip.
    async fn exchange_blocks(&self, on_progress: impl FnMut(usize)) -> io::Result<Vec<Block>> {
        let mut connection = self.put_values().await?;
        read_valid_run(&mut connection, &self.memory, on_progress).await
    }

    fn assert_right_plaintext(&self, blocks: &[Block]) {
        let actual = blocks
            .iter()
            .map(|block| self.memory.decrypt_block(block).bytes);
        assert!(actual.eq(build_values()));
    }
}

async fn read_valid_run(
    connection: &mut Connection,
    memory: &BlockMemory,
    on_progress: impl FnMut(usize),
) -> io::Result<Vec<Block>> {
    match connection
        .read_blocks(&KEYS, &LENGTHS, memory, on_progress)
        .await?
    {
        (blocks, None) => Ok(blocks),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

async fn echo_run(
    mut connection: Connection,
    memory: BlockMemory,
    stored: Arc<Mutex<Vec<Block>>>,
) -> io::Result<()> {
    connection.set_zero_copy(true);
    connection
        .read_request::<[BlockKey; 3]>(MAX_FRAME_BYTES)
        .await?;
    let blocks = read_valid_run(&mut connection, &memory, |_| {}).await?;
    *stored.lock() = blocks.clone();
    let reply = FetchReply::Blocks {
        first_index: 0,
        blocks,
        tier: Tier::Dram,
        elapsed: Duration::ZERO,
    };
    connection.write_reply(&reply).await?;
    connection.read_request::<()>(MAX_FRAME_BYTES).await
}

/// Returns how many of the 16-byte words of `secrets` the proxy has seen.
fn count_exposed_words<'a>(fixture: &Fixture, secrets: impl Iterator<Item = &'a [u8]>) -> usize {
    let words: HashSet<_> = secrets.flat_map(|secret| secret.chunks_exact(16)).collect();
    let count_words = |capture: &Mutex<Capture>| {
        (capture.lock().bytes.windows(16))
            .filter(|window| words.contains(window))
            .count()
    };
    fixture.captures.iter().map(count_words).sum()
}

#[tokio::test]
async fn the_network_carries_no_plaintext_cipher_key_or_storage_key() {
    let values = build_values();
    let list_values = || values.iter().map(Vec::as_slice);
    let (config, _directory) = create_tls_config();
    for designs in DESIGN_PAIRS {
        let fixture = Fixture::start(&config, designs).await;
        let mut blocks = fixture.exchange_blocks(|_| {}).await.unwrap();
        fixture.assert_right_plaintext(&blocks);
        blocks.append(&mut fixture.stored.lock());
        let encryptions: Vec<_> = blocks.iter().flat_map(|block| &block.encryption).collect();
        let encrypting_count = designs
            .iter()
            .filter(|&&design| design == Encryption::PerBlock)
            .count();
        assert_eq!(encryptions.len(), 2 * encrypting_count);
        let secrets = (encryptions
            .iter()
            .map(|encryption| encryption.secret.as_flattened()))
        .chain(KEYS.iter().map(|key| &key.0[..]))
        .chain(list_values());
        assert_eq!(count_exposed_words(&fixture, secrets), 0, "{designs:?}");
        // Between two encrypting sides, the stored ciphertext is what travels.
        let stored_words =
            count_exposed_words(&fixture, blocks.iter().map(|block| &block.bytes[..]));
        assert_eq!(stored_words > 0, encrypting_count == 2, "{designs:?}");
    }
    let unencrypted = Fixture::start(&Config::default(), DESIGN_PAIRS[0]).await;
    unencrypted.exchange_blocks(|_| {}).await.unwrap();
    assert!(count_exposed_words(&unencrypted, list_values()) > 0);
}

#[tokio::test]
async fn a_changed_byte_is_detected_in_either_direction() {
    let payload_bytes = LENGTHS.iter().sum::<u32>() as usize;
    let (config, _directory) = create_tls_config();
    for designs in DESIGN_PAIRS {
        let fixture = Fixture::start(&config, designs).await;
        for (direction, capture) in fixture.captures.iter().enumerate() {
            fixture.exchange_blocks(|_| {}).await.unwrap();
            // These offsets follow the handshake, whose length varies.
            for offset in (4000..payload_bytes).step_by(9973) {
                capture.lock().flipped_offset = Some(offset);
                fixture.stored.lock().clear();
                // After a changed record length, a side may wait for bytes that never come.
                let result =
                    tokio::time::timeout(Duration::from_secs(2), fixture.exchange_blocks(|_| {}))
                        .await;
                assert!(
                    !matches!(result, Ok(Ok(_))),
                    "{designs:?}, direction {direction}, offset {offset}"
                );
                assert!(direction == 1 || fixture.stored.lock().is_empty());
            }
            capture.lock().flipped_offset = None;
        }
    }
}

#[tokio::test]
async fn a_caller_gets_no_byte_of_a_changed_chunk_or_of_another_key() {
    let (config, _directory) = create_tls_config();
    let fixture = Fixture::start(&config, DESIGN_PAIRS[0]).await;
    let read_values = async |keys: [BlockKey; 3]| {
        let mut buffers = LENGTHS.map(|length| vec![1; length as usize]);
        let mut segments =
            (buffers.each_mut()).map(|buffer| Vec::from_iter(buffer.chunks_mut(70_000)));
        let mut connection = fixture.put_values().await.unwrap();
        let validity = connection.read_values(&keys, &LENGTHS, &mut segments).await;
        (validity.unwrap(), buffers)
    };
    let mut expected = build_values();
    assert!(read_values(KEYS).await == (vec![true; 3], expected.clone()));

    let (validity, buffers) = read_values([KEYS[2], KEYS[1], KEYS[0]]).await;
    assert_eq!(validity, [false, true, false]);
    assert!(buffers[0].iter().chain(&buffers[2]).all(|&byte| byte == 0));

    fixture.captures[1].lock().flipped_offset = Some(100_000);
    expected[0][65_536..131_072].fill(0);
    assert!(read_values(KEYS).await == (vec![false, true, true], expected));
}

#[tokio::test]
async fn a_holder_sends_exactly_up_to_its_send_limit() {
    const GRANT_BYTES: u64 = 30_001;
    let (tls_config, _directory) = create_tls_config();
    let cases = DESIGN_PAIRS.map(|designs| (tls_config.clone(), designs));
    for (config, designs) in cases
        .into_iter()
        .chain([(Config::default(), DESIGN_PAIRS[0])])
    {
        let fixture = Fixture::start(&config, designs).await;
        fixture.send_limit.send_replace(GRANT_BYTES);
        let mut received_bytes = 0;
        let exchange = fixture.exchange_blocks(|byte_count| {
            received_bytes += byte_count as u64;
            let limit = *fixture.send_limit.borrow();
            assert!(received_bytes <= limit);
            if received_bytes == limit {
                fixture.send_limit.send_replace(limit + GRANT_BYTES);
            }
        });
        let blocks = tokio::time::timeout(TEST_TIMEOUT, exchange).await;
        fixture.assert_right_plaintext(&blocks.unwrap().unwrap());
        assert_eq!(received_bytes, LENGTHS.map(u64::from).iter().sum::<u64>());
    }
}

/// A socket can refer to a block's pages after the block is gone.
#[test]
fn memory_that_held_ciphertext_is_never_reused_for_plaintext() {
    const LENGTH: usize = 1 << 20;
    let [plaintext, ciphertext] = [(); 2].map(|()| BufferPool::new(8 * LENGTH));
    let memory = BlockMemory::new(plaintext, Some(ciphertext));
    let sent_addresses = (memory.create_block(KEYS[0], LENGTH, |_, _| {}).bytes).as_ptr_range();
    let assert_not_sent = |bytes: &[u8]| assert!(!sent_addresses.contains(&bytes.as_ptr()));
    assert_not_sent(memory.allocate_plaintext(LENGTH).as_ref());
    let block = memory.create_block(KEYS[1], LENGTH, |_, chunk| assert_not_sent(chunk));
    assert_eq!(block.bytes.as_ptr_range(), sent_addresses);
    let other_block = memory.create_block(KEYS[2], LENGTH, |_, _| {});
    drop(block);
    assert_not_sent(&memory.decrypt_block(&other_block).bytes);
}
