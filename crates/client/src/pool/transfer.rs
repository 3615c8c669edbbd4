//! Splits a call into pieces, and moves each between the caller's memory and one worker.

use std::io;
use std::time::Duration;

use kvfleet_protocol::{BlockRange, FetchStep, NodeId, PoolRequest, PutReply, ReplyFrame};
use kvfleet_transport::{DataClient, FetchStream, count_leading};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{HashedKeys, PoolClient, PoolError};

/// A call is divided evenly among the lanes, within these bounds for a piece.
const MIN_PIECE_BYTES: usize = 512 << 10;
const MAX_PIECE_BYTES: usize = 16 << 20;
/// A worker that transfers more slowly than this times out.
const MIN_BYTES_PER_SECOND: f64 = 1e7;

/// Consecutive values that travel on one connection.
struct Piece<'a, T> {
    worker: NodeId,
    blocks: BlockRange,
    items: &'a mut [T],
    timeout: Duration,
}

/// The caller's buffer for one value, and the value's length once it has been verified.
struct Destination<'a> {
    buffer: &'a mut [u8],
    length: Option<usize>,
}

impl PoolClient {
    pub(super) fn put_values(
        &self,
        keys: &HashedKeys,
        first_index: usize,
        values: &[&[u8]],
    ) -> Result<(), PoolError> {
        if values.is_empty() {
            return Ok(());
        }
        let blocks = first_index as u32..keys.wire.len() as u32;
        let byte_count = values.iter().map(|value| value.len() as u64).sum();
        let workers = self
            .lanes
            .run(async |client| self.directory.place(client, keys, blocks, byte_count).await)?;
        let routes: Vec<_> = workers
            .into_iter()
            .zip(values)
            .map(|(worker, value)| (Some(worker), value.len()))
            .collect();
        let mut values = values.to_vec();
        let pieces = self.split_into_pieces(first_index, &routes, &mut values);
        let steps = pieces.iter().map(|piece| FetchStep {
            blocks: piece.blocks.clone(),
            sources: [piece.worker].into_iter().collect(),
        });
        let steps = steps.collect();
        self.lanes.run_all(pieces, async |client, piece| {
            let reason = match timeout(piece.timeout, put_piece(client, keys, &piece)).await {
                Ok(Ok(Ok(()))) => return Ok(()),
                Ok(Ok(Err(reason))) => reason,
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("no answer within {:?}", piece.timeout),
            };
            Err(PoolError::NotStored {
                worker: piece.worker,
                blocks: piece.blocks,
                reason,
            })
        })?;
        self.directory.record_put(&keys.chain, steps);
        Ok(())
    }

    pub(super) fn get_values(
        &self,
        keys: &HashedKeys,
        first_index: usize,
        buffers: Vec<&mut [u8]>,
    ) -> Result<Vec<Option<usize>>, PoolError> {
        let holders = self
            .lanes
            .run(async |client| self.directory.locate(client, keys).await)?;
        let mut destinations: Vec<_> = buffers
            .into_iter()
            .map(|buffer| Destination {
                buffer,
                length: None,
            })
            .collect();
        // A worker that fails once is not asked again, so a call waits for it at most once.
        let failed_workers = Mutex::new(Vec::new());
        for holder_rank in 0.. {
            let routes =
                destinations
                    .iter()
                    .zip(&holders[first_index..])
                    .map(|(destination, holders)| {
                        let holder = holders
                            .get(holder_rank)
                            .filter(|_| destination.length.is_none());
                        (holder.copied(), destination.buffer.len())
                    });
            let routes: Vec<_> = routes.collect();
            let pieces = self.split_into_pieces(first_index, &routes, &mut destinations);
            if pieces.is_empty() {
                break;
            }
            self.lanes.run_all(pieces, async |client, mut piece| {
                if failed_workers.lock().contains(&piece.worker) {
                    return Ok(());
                }
                let result = timeout(piece.timeout, get_piece(client, keys, &mut piece)).await;
                result
                    .unwrap_or_else(|elapsed| Err(elapsed.into()))
                    .unwrap_or_else(|error| {
                        tracing::debug!(worker = %piece.worker, %error, "a get failed");
                        failed_workers.lock().push(piece.worker);
                        Ok(())
                    })
            })?;
        }
        Ok(destinations
            .iter()
            .map(|destination| destination.length)
            .collect())
    }

    /// `routes` gives the worker, if any, and the size of each of `items`.
    fn split_into_pieces<'a, T>(
        &self,
        first_index: usize,
        routes: &[(Option<NodeId>, usize)],
        mut items: &'a mut [T],
    ) -> Vec<Piece<'a, T>> {
        let total_bytes: usize = routes
            .iter()
            .filter_map(|&(worker, size)| worker.map(|_| size))
            .sum();
        let piece_bytes = total_bytes
            .div_ceil(self.lanes.get_count())
            .clamp(MIN_PIECE_BYTES, MAX_PIECE_BYTES);
        let mut pieces = Vec::new();
        let mut start = first_index as u32;
        for mut group in routes.chunk_by(|left, right| left.0 == right.0) {
            while let [(worker, _), ..] = *group {
                let count = count_leading(group.iter().map(|route| route.1), piece_bytes);
                let byte_count: usize = group[..count].iter().map(|route| route.1).sum();
                let piece_items;
                (piece_items, items) = items.split_at_mut(count);
                pieces.extend(worker.map(|worker| Piece {
                    worker,
                    blocks: start..start + count as u32,
                    items: piece_items,
                    timeout: self.timeout
                        + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND),
                }));
                group = &group[count..];
                start += count as u32;
            }
        }
        pieces
    }
}

async fn put_piece(
    client: &DataClient,
    keys: &HashedKeys,
    piece: &Piece<'_, &[u8]>,
) -> io::Result<PutReply> {
    let request = PoolRequest::Put {
        keys: keys.wire[..piece.blocks.end as usize].to_vec(),
        lengths: piece.items.iter().map(|value| value.len() as u32).collect(),
    };
    let storage_keys = &keys.chain[piece.blocks.start as usize..];
    let (connection, reply) = client
        .exchange_with(piece.worker, &request, storage_keys, piece.items)
        .await?;
    client.release(piece.worker, connection);
    Ok(reply)
}

/// The outer error is the worker's and means a miss. The inner one is the caller's.
async fn get_piece(
    client: &DataClient,
    keys: &HashedKeys,
    piece: &mut Piece<'_, Destination<'_>>,
) -> io::Result<Result<(), PoolError>> {
    let request = PoolRequest::Get {
        keys: keys.wire[..piece.blocks.end as usize].to_vec(),
        first_index: piece.blocks.start,
    };
    let mut stream =
        FetchStream::open(client, piece.worker, &request, piece.blocks.clone()).await?;
    while !stream.is_complete() {
        let ReplyFrame::Blocks {
            first_index,
            lengths,
            ..
        } = stream.read_frame().await?
        else {
            continue;
        };
        let destinations = &mut piece.items[(first_index - piece.blocks.start) as usize..];
        let mut slices = Vec::with_capacity(lengths.len());
        for (destination, &length) in destinations.iter_mut().zip(&lengths) {
            let (value_bytes, buffer_bytes) = (length as usize, destination.buffer.len());
            let Some(slice) = destination.buffer.get_mut(..value_bytes) else {
                let index = first_index as usize + slices.len();
                return Ok(Err(PoolError::BufferTooSmall {
                    index,
                    value_bytes,
                    buffer_bytes,
                }));
            };
            slices.push(slice);
        }
        let storage_keys = &keys.chain[first_index as usize..];
        let checksums = stream
            .get_connection()
            .read_run(storage_keys, &mut slices, || {})
            .await?;
        for ((destination, length), checksum) in destinations.iter_mut().zip(lengths).zip(checksums)
        {
            destination.length = checksum.is_valid.then_some(length as usize);
        }
    }
    stream.finish().await;
    Ok(Ok(()))
}
