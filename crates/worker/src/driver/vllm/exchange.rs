//! Passes blocks to and from the connector in `python/kvfleet/vllm/sidecar.py`.
//!
//! A connection to the abstract Unix socket first brings shared memory for one rank's part of a
//! block. Each message then asks to copy a part into that memory or out of it, and gets one byte
//! that says whether it was done. No block of the store is ever shared, so a late or faulty engine
//! cannot change one, and only the secret of a running completion gives access to its blocks.
//! A message can instead name its completion as the cause of the engine's crash.

use std::fs::File;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kvfleet_protocol::{Block, BlockKey, BlockRange};
use kvfleet_transport::{BlockMemory, Buffer, PlaintextReader};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use super::EngineDescription;

/// A connection that is silent for this long is closed, which frees its thread.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait after a failed `accept`, which usually means that descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The operations of a message.
const LOAD: u32 = 0;
const SAVE: u32 = 1;
const REPORT_CRASH: u32 = 2;

/// A block whose ranks have not all saved their parts.
struct PartialBlock {
    buffer: Buffer,
    has_rank: Vec<bool>,
}

struct SharedBlocks {
    stored: Mutex<Vec<Block>>,
    savable: BlockRange,
    partial: Mutex<FxHashMap<u32, PartialBlock>>,
    saved: UnboundedSender<(u32, Bytes)>,
    crash: CancellationToken,
}

pub(super) struct BlockExchange {
    socket_name: String,
    rank_count: usize,
    rank_block_bytes: usize,
    block_memory: BlockMemory,
    completions: Mutex<FxHashMap<u128, Arc<SharedBlocks>>>,
}

/// The engine's access to the blocks of one completion, until this is dropped.
pub(super) struct Grant {
    exchange: Arc<BlockExchange>,
    secret: u128,
    blocks: Arc<SharedBlocks>,
    saved: UnboundedReceiver<(u32, Bytes)>,
}

pub(super) struct Socket {
    name: String,
    listener: tokio::net::UnixListener,
}

/// Binds a random name on the current runtime.
pub(super) fn bind_socket() -> io::Result<Socket> {
    let name = format!("{:016x}", rand::random::<u64>());
    let listener =
        UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!("kvfleet-{name}"))?)?;
    listener.set_nonblocking(true)?;
    Ok(Socket {
        name,
        listener: listener.try_into()?,
    })
}

impl BlockExchange {
    /// Serves on the current runtime, with a blocking thread for each connection.
    pub fn start(
        socket: Socket,
        engine: &EngineDescription,
        block_memory: BlockMemory,
    ) -> Arc<Self> {
        let exchange = Arc::new(Self {
            socket_name: socket.name,
            rank_count: engine.rank_count as usize,
            rank_block_bytes: engine.rank_block_bytes as usize,
            block_memory,
            completions: Mutex::default(),
        });
        tokio::spawn(exchange.clone().accept_connections(socket.listener));
        exchange
    }

    /// Lets the engine load `stored`, and save the `savable_count` blocks after them.
    pub fn grant_access(self: &Arc<Self>, stored: Vec<Block>, savable_count: u32) -> Grant {
        let (sender, saved) = unbounded_channel();
        let blocks = Arc::new(SharedBlocks {
            savable: stored.len() as u32..stored.len() as u32 + savable_count,
            stored: Mutex::new(stored),
            partial: Mutex::default(),
            saved: sender,
            crash: CancellationToken::new(),
        });
        let secret = rand::random();
        self.completions.lock().insert(secret, blocks.clone());
        Grant {
            exchange: self.clone(),
            secret,
            blocks,
            saved,
        }
    }

    async fn accept_connections(self: Arc<Self>, listener: tokio::net::UnixListener) {
        loop {
            match listener
                .accept()
                .await
                .and_then(|(stream, _)| stream.into_std())
            {
                Ok(stream) => {
                    let exchange = self.clone();
                    tokio::task::spawn_blocking(move || exchange.serve_connection(stream));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection of the engine");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Ends with an error when the connector closes the connection.
    fn serve_connection(&self, mut stream: UnixStream) -> io::Result<()> {
        stream.set_nonblocking(false)?;
        stream.set_read_timeout(Some(IDLE_TIMEOUT))?;
        stream.set_write_timeout(Some(IDLE_TIMEOUT))?;
        let memory = receive_file(&stream)?;
        loop {
            let (mut secret, mut fields) = ([0; 16], [[0; 4]; 3]);
            stream.read_exact(&mut secret)?;
            stream.read_exact(fields.as_flattened_mut())?;
            let [operation, rank, index] = fields.map(u32::from_le_bytes);
            let blocks = self
                .completions
                .lock()
                .get(&u128::from_be_bytes(secret))
                .cloned();
            let is_done = match (
                operation,
                blocks.filter(|_| (rank as usize) < self.rank_count),
            ) {
                (LOAD, Some(blocks)) => self.load_part(&blocks, rank as usize, index, &memory)?,
                (SAVE, Some(blocks)) => self.save_part(&blocks, rank as usize, index, &memory)?,
                (REPORT_CRASH, Some(blocks)) => {
                    blocks.crash.cancel();
                    true
                }
                _ => false,
            };
            stream.write_all(&[is_done.into()])?;
        }
    }

    fn load_part(
        &self,
        blocks: &SharedBlocks,
        rank: usize,
        index: u32,
        memory: &File,
    ) -> io::Result<bool> {
        let block = blocks.stored.lock().get(index as usize).cloned();
        let Some(block) =
            block.filter(|block| block.bytes.len() == self.rank_count * self.rank_block_bytes)
        else {
            return Ok(false);
        };
        let start = rank * self.rank_block_bytes;
        let mut reader = PlaintextReader::new(&block, start..start + self.rank_block_bytes);
        let mut offset = 0;
        while let Some(chunk) = reader.read_chunk() {
            memory.write_all_at(chunk, offset)?;
            offset += chunk.len() as u64;
        }
        Ok(true)
    }

    fn save_part(
        &self,
        blocks: &SharedBlocks,
        rank: usize,
        index: u32,
        memory: &File,
    ) -> io::Result<bool> {
        if !blocks.savable.contains(&index) {
            return Ok(false);
        }
        let mut partial = blocks.partial.lock();
        let mut block = partial.remove(&index).unwrap_or_else(|| PartialBlock {
            buffer: self
                .block_memory
                .allocate_plaintext(self.rank_count * self.rank_block_bytes),
            has_rank: vec![false; self.rank_count],
        });
        let part =
            &mut block.buffer.as_mut()[rank * self.rank_block_bytes..][..self.rank_block_bytes];
        memory.read_exact_at(part, 0)?;
        block.has_rank[rank] = true;
        if block.has_rank.contains(&false) {
            partial.insert(index, block);
            return Ok(true);
        }
        Ok(blocks.saved.send((index, block.buffer.freeze())).is_ok())
    }
}

fn receive_file(stream: &UnixStream) -> io::Result<File> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(
        stream,
        &mut [IoSliceMut::new(&mut [0])],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    let descriptor =
        descriptor.ok_or_else(|| io::Error::other("the connector sent no shared memory"));
    descriptor.map(File::from)
}

impl Grant {
    /// Returns the `kv_transfer_params` of the completion.
    pub fn to_parameters(&self) -> Value {
        json!({"kvfleet": {
            "socket": self.exchange.socket_name,
            "secret": format!("{:032x}", self.secret),
            "stored_blocks": self.blocks.savable.start,
            "saved_blocks": self.blocks.savable.len(),
        }})
    }

    /// Returns a token that is cancelled if the completion crashes the engine.
    pub fn get_crash_token(&self) -> CancellationToken {
        self.blocks.crash.clone()
    }

    /// Frees the stored blocks. An engine that needs them again recomputes them.
    pub fn release_stored_blocks(&self) {
        self.blocks.stored.lock().clear();
    }

    /// Returns received `bytes` as the block of `key`.
    pub fn seal_block(&self, key: BlockKey, bytes: Bytes) -> Block {
        self.exchange.block_memory.seal_block(key, bytes)
    }

    /// Returns an index and its bytes. Blocks may come in any order, and repeat. Cancel safe.
    pub async fn receive_block(&mut self) -> (u32, Bytes) {
        self.saved
            .recv()
            .await
            .expect("`self.blocks` holds the sender")
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.exchange.completions.lock().remove(&self.secret);
    }
}

#[cfg(test)]
mod tests {
    use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

    use super::*;

    /// The connector's side of one connection, for two ranks with two bytes each.
    struct Connector {
        stream: UnixStream,
        memory: File,
    }

    impl Connector {
        fn connect(exchange: &BlockExchange) -> Self {
            let address =
                SocketAddr::from_abstract_name(format!("kvfleet-{}", exchange.socket_name));
            let stream = UnixStream::connect_addr(&address.unwrap()).unwrap();
            let memory = tempfile::tempfile().unwrap();
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let descriptors = [std::os::fd::AsFd::as_fd(&memory)];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            sendmsg(
                &stream,
                &[io::IoSlice::new(&[0])],
                &mut control,
                SendFlags::empty(),
            )
            .unwrap();
            Self { stream, memory }
        }

        /// Fills the memory with `bytes`, and returns its contents after the message, if that succeeds.
        fn send_message(
            &mut self,
            secret: u128,
            fields: [u32; 3],
            mut bytes: [u8; 2],
        ) -> Option<[u8; 2]> {
            self.memory.write_all_at(&bytes, 0).unwrap();
            self.stream.write_all(&secret.to_be_bytes()).unwrap();
            self.stream
                .write_all(fields.map(u32::to_le_bytes).as_flattened())
                .unwrap();
            let mut status = [0];
            self.stream.read_exact(&mut status).unwrap();
            self.memory.read_exact_at(&mut bytes, 0).unwrap();
            (status == [1]).then_some(bytes)
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn the_engine_reaches_only_granted_blocks_and_saves_them_whole() {
        let description = json!({"protocol_version": 1, "tokenizer": "", "fingerprint": "",
            "block_tokens": 1, "rank_count": 2, "rank_block_bytes": 2, "block_count": 1,
            "vocab_size": 1, "context_limit": 1});
        let description = serde_json::from_value(description).unwrap();
        let exchange =
            BlockExchange::start(bind_socket().unwrap(), &description, BlockMemory::default());
        let block = Block::seal(BlockKey([0; 16]), Bytes::from_static(b"abcd"));
        let mut grant = exchange.grant_access(vec![block], 1);
        let (secret, mut connector) = (grant.secret, Connector::connect(&exchange));
        assert_eq!(
            connector.send_message(secret, [0, 1, 0], *b".."),
            Some(*b"cd")
        );
        // Another secret, an unknown rank, an unknown block, and saves outside the grant.
        assert_eq!(connector.send_message(!secret, [0, 0, 0], *b".."), None);
        for fields in [[0, 2, 0], [0, 0, 1], [1, 0, 0], [1, 0, 2]] {
            assert_eq!(connector.send_message(secret, fields, *b".."), None);
        }
        for _ in 0..2 {
            connector.send_message(secret, [1, 1, 1], *b"yz").unwrap();
        }
        assert!(grant.saved.is_empty());
        connector.send_message(secret, [1, 0, 1], *b"wx").unwrap();
        assert_eq!(
            grant.receive_block().await,
            (1, Bytes::from_static(b"wxyz"))
        );
        drop(grant);
        assert_eq!(connector.send_message(secret, [0, 0, 0], *b".."), None);
    }
}
