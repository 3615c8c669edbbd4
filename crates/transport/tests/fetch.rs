//! Fetch streams against a scripted holder.

mod common;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kvfleet_config::{Config, Encryption};
use kvfleet_protocol::{Block, BlockKey, FetchReply, MAX_FRAME_BYTES, ReplyFrame, Role, Tier};
use kvfleet_transport::{
    BlockMemory, DataClient, DataConnection, Endpoint, FetchStream, HandshakeRequest,
};

use common::*;

const KEYS: [BlockKey; 6] = [
    BlockKey([0; 16]),
    BlockKey([1; 16]),
    BlockKey([2; 16]),
    BlockKey([3; 16]),
    BlockKey([4; 16]),
    BlockKey([5; 16]),
];

struct Fixture {
    holder: Endpoint,
    client: DataClient,
    memory: BlockMemory,
    connection_count: Arc<AtomicUsize>,
}

impl Fixture {
    /// The holder answers `requests_per_connection` requests with `replies`, then closes.
    async fn start(
        config: &Config,
        replies: Vec<FetchReply<Block>>,
        requests_per_connection: usize,
    ) -> Self {
        let holder = bind_endpoint(config, Role::Prefill, &[]).await;
        let connection_count = Arc::new(AtomicUsize::new(0));
        let counter = connection_count.clone();
        holder.set_data_handler(move |incoming| {
            let DataConnection::Fetch(mut connection) = incoming else {
                panic!("expected a fetch")
            };
            counter.fetch_add(1, Ordering::Relaxed);
            let replies = replies.clone();
            tokio::spawn(async move {
                for _ in 0..requests_per_connection {
                    connection.read_request::<()>(MAX_FRAME_BYTES).await?;
                    for reply in &replies {
                        connection.write_reply(reply).await?;
                    }
                }
                connection.flush().await
            });
        });
        let handshake = HandshakeRequest::Fetch;
        let client = DataClient::new(holder.get_connector().clone(), handshake, 4);
        Self {
            holder,
            client,
            memory: create_block_memory(config),
            connection_count,
        }
    }

    /// Returns the verified block, if any, for each key.
    async fn fetch_blocks(&self) -> io::Result<Vec<Option<Block>>> {
        let mut stream = FetchStream::open(
            &self.client,
            self.holder.get_info().id,
            &(),
            0..KEYS.len() as u32,
        )
        .await?;
        let mut received = vec![None; KEYS.len()];
        while !stream.is_complete() {
            if let ReplyFrame::Blocks {
                first_index,
                lengths,
                ..
            } = stream.read_frame().await?
            {
                let keys = &KEYS[first_index as usize..];
                let run = stream
                    .get_connection()
                    .read_blocks(keys, &lengths, &self.memory, |_| {})
                    .await?;
                let valid_blocks = run.0.into_iter().take(run.1.unwrap_or(usize::MAX));
                (first_index as usize..)
                    .zip(valid_blocks)
                    .for_each(|(index, block)| {
                        received[index] = Some(self.memory.decrypt_block(&block))
                    });
            }
        }
        stream.finish().await;
        Ok(received)
    }
}

fn build_block(index: usize, length: usize) -> Block {
    Block::seal(
        KEYS[index],
        (0..length)
            .map(|offset| (offset % 251 + index) as u8)
            .collect(),
    )
}

fn build_reply(first_index: u32, blocks: &[Block]) -> FetchReply<Block> {
    FetchReply::Blocks {
        elapsed: Duration::ZERO,
        first_index,
        blocks: blocks.to_vec(),
        tier: Tier::Dram,
    }
}

#[tokio::test]
async fn blocks_of_every_size_arrive_on_a_reused_connection() {
    let lengths = [0, 512, 70_000, 5_000_001, 3];
    let blocks: Vec<_> = lengths
        .iter()
        .enumerate()
        .map(|(index, &length)| build_block(index, length))
        .collect();
    let expected: Vec<_> = blocks.iter().cloned().map(Some).chain([None]).collect();
    let (tls_config, _directory) = create_tls_config();
    let mut direct_tls_config = tls_config.clone();
    direct_tls_config.transport.encryption = Encryption::Tls;
    for config in [Config::default(), tls_config, direct_tls_config] {
        let memory = create_block_memory(&config);
        let blocks: Vec<_> = (KEYS.into_iter().zip(blocks.clone()))
            .map(|(key, block)| memory.encrypt_block(key, block))
            .collect();
        let replies = vec![
            FetchReply::Pending { hop_count: 0 },
            build_reply(2, &blocks[2..]),
            FetchReply::Missing(5..6),
            build_reply(0, &blocks[..2]),
        ];
        let fixture = Fixture::start(&config, replies, 2).await;
        // The third and the fifth fetch find that the holder has closed the idle connection.
        for _ in 0..5 {
            assert!(fixture.fetch_blocks().await.unwrap() == expected);
        }
        assert_eq!(fixture.connection_count.load(Ordering::Relaxed), 3);
    }
}

#[tokio::test]
async fn a_changed_shortened_or_misplaced_block_fails_its_checksum() {
    for length in [512, 1 << 20] {
        let blocks: Vec<_> = (0..6).map(|index| build_block(index, length)).collect();
        let mut flipped_bytes = blocks[1].bytes.to_vec();
        flipped_bytes[length / 2] ^= 1;
        let sent = [
            blocks[0].clone(),
            Block {
                bytes: flipped_bytes.into(),
                ..blocks[1].clone()
            },
            Block {
                bytes: blocks[2].bytes.slice(1..),
                ..blocks[2].clone()
            },
            blocks[4].clone(),
            blocks[3].clone(),
            blocks[5].clone(),
        ];
        let replies = (0..)
            .zip(sent)
            .map(|(index, block)| build_reply(index, &[block]))
            .collect();
        let received = Fixture::start(&Config::default(), replies, 1)
            .await
            .fetch_blocks()
            .await
            .unwrap();
        assert_eq!(
            received.iter().map(Option::is_some).collect::<Vec<_>>(),
            [true, false, false, false, false, true]
        );
    }
}

#[tokio::test]
async fn repeated_unrequested_and_truncated_answers_are_errors() {
    for (replies, expected_kind) in [
        (
            vec![FetchReply::Missing(0..2), FetchReply::Missing(1..6)],
            io::ErrorKind::InvalidData,
        ),
        (
            vec![build_reply(6, &[build_block(0, 8)])],
            io::ErrorKind::InvalidData,
        ),
        (
            vec![FetchReply::Missing(0..u32::MAX)],
            io::ErrorKind::InvalidData,
        ),
        (
            vec![FetchReply::Missing(0..5)],
            io::ErrorKind::UnexpectedEof,
        ),
    ] {
        let fixture = Fixture::start(&Config::default(), replies, 1).await;
        assert_eq!(
            fixture.fetch_blocks().await.unwrap_err().kind(),
            expected_kind
        );
    }
}

#[tokio::test]
async fn a_worker_keeps_few_dedicated_connections_to_another_domain() {
    const STREAM_COUNT: usize = 40;
    let config = Config::default();
    let replies = vec![FetchReply::Missing(0..1)];
    for (domain, expected_kept_count) in [("", STREAM_COUNT), ("other", 32)] {
        let fixture = Fixture::start(&config, replies.clone(), usize::MAX).await;
        let mut options = build_options("127.0.0.1:0", &[]);
        options.domain = Some(domain.parse().unwrap());
        let reader = Endpoint::bind(&config, &options, Role::Decode)
            .await
            .unwrap();
        let (client, holder) = (reader.create_fetch_client(), fixture.holder.get_info().id);
        for idle_time in [Duration::from_secs(1), Duration::ZERO] {
            let mut connections = Vec::new();
            for _ in 0..STREAM_COUNT {
                connections.push(client.exchange::<ReplyFrame>(holder, &()).await.unwrap().0);
            }
            (connections.into_iter()).for_each(|connection| client.release(holder, connection));
            tokio::time::sleep(idle_time).await;
        }
        let opened_count = fixture.connection_count.load(Ordering::Relaxed);
        assert_eq!(opened_count, 2 * STREAM_COUNT - expected_kept_count);
    }
}
