//! Splits a call into batches, and moves each between the caller's memory and one worker.

use std::io;
use std::time::{Duration, Instant};

use kvfleet_protocol::{
    BlockRange, FetchStep, MAX_POOL_VALUE_BYTES, NodeId, PoolRequest, PoolScope, PutReply,
    ReplyFrame,
};
use kvfleet_transport::{DataClient, FetchStream, MAX_INTERACTIVE_BYTES, count_leading};
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};

use super::directory::RecentPut;
use super::threads::CallThreads;
use super::{HashedKeys, PoolClient, PoolError, count_bytes};

/// A call is divided evenly among the threads, within these bounds for a batch.
const MIN_BATCH_BYTES: usize = 512 << 10;
const MAX_BATCH_BYTES: usize = 16 << 20;
/// A worker that transfers more slowly than this times out.
const MIN_BYTES_PER_SECOND: f64 = 1e7;

/// Consecutive values that travel on one connection.
struct Batch<'a, T> {
    worker: NodeId,
    blocks: BlockRange,
    items: &'a mut [T],
    timeout: Duration,
    is_bulk: bool,
}

/// The caller's buffer for one value, and the value's length once it has been verified.
/// Each attempt overwrites the value from its start, so no result joins parts of two copies.
struct Destination<'a, 'b> {
    segments: &'a mut [&'b mut [u8]],
    length: Option<usize>,
}

impl Destination<'_, '_> {
    /// Returns the first `length` bytes, or `None` if there are fewer.
    fn get_prefix(&mut self, mut length: usize) -> Option<SmallVec<[&mut [u8]; 1]>> {
        let mut prefix = SmallVec::new();
        for segment in self.segments.iter_mut() {
            let byte_count = segment.len().min(length);
            length -= byte_count;
            prefix.push(&mut segment[..byte_count]);
        }
        (length == 0).then_some(prefix)
    }
}

impl PoolClient {
    /// Returns the workers for `blocks`, and a scope that every deletion since `start_time` covers.
    /// A worker cannot date a put itself, because the request may wait in a socket for any time.
    async fn place_put(
        &self,
        client: &DataClient,
        keys: &HashedKeys,
        (blocks, byte_count): (BlockRange, u64),
        start_time: Instant,
        earlier_scope: Option<PoolScope>,
    ) -> Result<(Vec<NodeId>, PoolScope), PoolError> {
        let place_values = async |scope: PoolScope| {
            let workers = (self.directory)
                .place_values(client, keys, blocks.clone(), byte_count, scope.clone())
                .await?;
            Ok((workers, scope))
        };
        if let Some(scope) = earlier_scope {
            match place_values(scope).await {
                // The deletion that covers the default scope may precede this put.
                Err(PoolError::NotStored { .. }) if self.scope.is_none() => {}
                result => return result,
            }
        }
        let state = (self.directory.fetch_scope(client, keys.salt, start_time)).await?;
        self.default_scope.set_scope(state.scope.clone());
        place_values(state.into_scope_since(start_time)).await
    }

    /// `earlier_scope` was opened before `start_time`, the start of the call.
    pub(super) fn put_values(
        &self,
        threads: &CallThreads,
        keys: &HashedKeys,
        first_index: usize,
        values: &[&[&[u8]]],
        start_time: Instant,
        earlier_scope: Option<PoolScope>,
    ) -> Result<(), PoolError> {
        if values.is_empty() {
            return Ok(());
        }
        let blocks = first_index as u32..keys.wire.len() as u32;
        let byte_count = values.iter().map(|value| count_bytes(value) as u64).sum();
        let (workers, scope) = threads.run_operation(async |client| {
            self.place_put(
                client,
                keys,
                (blocks, byte_count),
                start_time,
                earlier_scope,
            )
            .await
        })?;
        let routes: Vec<_> = workers
            .into_iter()
            .zip(values)
            .map(|(worker, value)| (Some(worker), count_bytes(value)))
            .collect();
        let mut values = values.to_vec();
        let batches = self.split_into_batches(
            threads.get_thread_count(),
            first_index,
            &routes,
            &mut values,
        );
        let steps = batches.iter().map(|batch| FetchStep {
            blocks: batch.blocks.clone(),
            sources: [batch.worker].into_iter().collect(),
        });
        let steps = steps.collect();
        threads.run_for_each(batches, async |client, batch| {
            let attempt = async || put_batch(client, keys, scope.clone(), &batch).await;
            let result =
                (self.congestion).run_batch(batch.worker, batch.timeout, batch.is_bulk, attempt);
            let reason = match result.await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(reason)) => reason,
                Err(error) => error.to_string(),
            };
            Err(PoolError::NotStored {
                worker: batch.worker,
                blocks: batch.blocks,
                reason,
            })
        })?;
        self.directory.record_put(RecentPut {
            end_time: Instant::now(),
            chain: keys.chain.clone(),
            steps,
            salt: keys.salt,
            epoch: scope.epoch,
        });
        Ok(())
    }

    pub(super) fn get_values(
        &self,
        threads: &CallThreads,
        keys: &HashedKeys,
        first_index: usize,
        buffers: Vec<&mut [&mut [u8]]>,
    ) -> Result<Vec<Option<usize>>, PoolError> {
        let holders = threads
            .run_operation(async |client| self.directory.locate_values(client, keys).await)?;
        let mut destinations: Vec<_> = buffers
            .into_iter()
            .map(|segments| Destination {
                segments,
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
                        (holder.copied(), count_bytes(destination.segments))
                    });
            let routes: Vec<_> = routes.collect();
            let batches = self.split_into_batches(
                threads.get_thread_count(),
                first_index,
                &routes,
                &mut destinations,
            );
            if batches.is_empty() {
                break;
            }
            threads.run_for_each(batches, async |client, mut batch| {
                if failed_workers.lock().contains(&batch.worker) {
                    return Ok(());
                }
                let (worker, timeout, is_bulk) = (batch.worker, batch.timeout, batch.is_bulk);
                let attempt = async || get_batch(client, keys, &mut batch).await;
                let result = self
                    .congestion
                    .run_batch(worker, timeout, is_bulk, attempt)
                    .await;
                result.unwrap_or_else(|error| {
                    tracing::debug!(worker = %batch.worker, %error, "a get failed");
                    failed_workers.lock().push(batch.worker);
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
    fn split_into_batches<'a, T>(
        &self,
        thread_count: usize,
        first_index: usize,
        routes: &[(Option<NodeId>, usize)],
        mut items: &'a mut [T],
    ) -> Vec<Batch<'a, T>> {
        let total_bytes: usize = routes
            .iter()
            .filter_map(|&(worker, size)| worker.map(|_| size))
            .sum();
        let batch_bytes = total_bytes
            .div_ceil(thread_count)
            .clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
        let mut batches = Vec::new();
        let mut start = first_index as u32;
        for mut group in routes.chunk_by(|left, right| left.0 == right.0) {
            while let [(worker, _), ..] = *group {
                let count = count_leading(group.iter().map(|route| route.1), batch_bytes);
                let byte_count: usize = group[..count].iter().map(|route| route.1).sum();
                let batch_items;
                (batch_items, items) = items.split_at_mut(count);
                batches.extend(worker.map(|worker| Batch {
                    worker,
                    blocks: start..start + count as u32,
                    items: batch_items,
                    is_bulk: total_bytes > MAX_INTERACTIVE_BYTES,
                    timeout: self.timeout
                        + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND),
                }));
                group = &group[count..];
                start += count as u32;
            }
        }
        batches
    }
}

async fn put_batch(
    client: &DataClient,
    keys: &HashedKeys,
    scope: PoolScope,
    batch: &Batch<'_, &[&[u8]]>,
) -> io::Result<PutReply> {
    let storage_keys = &keys.chain[batch.blocks.start as usize..];
    let keys = keys.wire[..batch.blocks.end as usize].to_vec();
    let lengths = batch
        .items
        .iter()
        .map(|value| count_bytes(value) as u32)
        .collect();
    let request = PoolRequest::Put {
        keys,
        lengths,
        scope: Some(scope),
    };
    let (connection, reply) = client
        .exchange_with(batch.worker, &request, storage_keys, batch.items)
        .await?;
    client.release(batch.worker, connection);
    Ok(reply)
}

/// The outer error is the worker's and means a miss. The inner one is the caller's.
async fn get_batch(
    client: &DataClient,
    keys: &HashedKeys,
    batch: &mut Batch<'_, Destination<'_, '_>>,
) -> io::Result<Result<(), PoolError>> {
    let request = PoolRequest::Get {
        keys: keys.wire[..batch.blocks.end as usize].to_vec(),
        first_index: batch.blocks.start,
    };
    let mut stream =
        FetchStream::open(client, batch.worker, &request, batch.blocks.clone()).await?;
    while !stream.is_complete() {
        let ReplyFrame::Blocks {
            first_index,
            lengths,
            ..
        } = stream.read_frame().await?
        else {
            continue;
        };
        let byte_count: u64 = lengths.iter().copied().map(u64::from).sum();
        if byte_count > MAX_POOL_VALUE_BYTES as u64 {
            let message = format!("a reply of {byte_count} bytes exceeds {MAX_POOL_VALUE_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let destinations = &mut batch.items[(first_index - batch.blocks.start) as usize..];
        // Only the checksum tells a value that is too long for its buffer from a corrupt length.
        let mut overflow_buffers = vec![Vec::new(); lengths.len()];
        let mut slices: Vec<_> = (destinations.iter_mut().zip(&mut overflow_buffers))
            .zip(&lengths)
            .map(|((destination, overflow), &length)| {
                // A retry overwrites the values that the first attempt verified.
                destination.length = None;
                destination.get_prefix(length as usize).unwrap_or_else(|| {
                    *overflow = vec![0; length as usize];
                    smallvec![&mut overflow[..]]
                })
            })
            .collect();
        let storage_keys = &keys.chain[first_index as usize..];
        let validity = stream
            .get_connection()
            .read_values(storage_keys, &lengths, &mut slices)
            .await?;
        drop(slices);
        let values = destinations.iter_mut().zip(lengths).zip(validity);
        for (index, ((destination, length), is_valid)) in (first_index as usize..).zip(values) {
            let (value_bytes, buffer_bytes) = (length as usize, count_bytes(destination.segments));
            if is_valid && value_bytes > buffer_bytes {
                return Ok(Err(PoolError::BufferTooSmall {
                    index,
                    value_bytes,
                    buffer_bytes,
                }));
            }
            destination.length = is_valid.then_some(value_bytes);
        }
    }
    stream.finish().await;
    Ok(Ok(()))
}

#[cfg(test)]
mod tests {
    use kvfleet_config::{Config, NodeOptions};
    use kvfleet_protocol::{Block, FetchReply, PoolKey, Role, Tier, derive_pool_chain};
    use kvfleet_transport::{Connector, DataConnection, Endpoint, HandshakeRequest};

    use super::*;

    #[tokio::test]
    async fn a_long_value_that_fails_its_checksum_is_a_miss() {
        let options = NodeOptions {
            reloader: Default::default(),
            name: None,
            listen: Some("127.0.0.1:0".parse().unwrap()),
            advertise: None,
            zone: None,
            domain: None,
            admin_listen: "127.0.0.1:0".parse().unwrap(),
            schedulers: Vec::new(),
        };
        let config = Config::default();
        let holder = Endpoint::bind(&config, &options, Role::Scheduler)
            .await
            .unwrap();
        holder.set_data_handler(|incoming| {
            let DataConnection::Pool { mut connection, .. } = incoming else {
                panic!("expected a pool connection");
            };
            let reply = FetchReply::Blocks {
                elapsed: Duration::ZERO,
                first_index: 0,
                blocks: vec![Block::from_plaintext(vec![1; 9].into(), 0)],
                tier: Tier::Dram,
            };
            tokio::spawn(async move {
                let _: PoolRequest = connection.read_request(1024).await.unwrap();
                connection.write_reply(&reply).await.unwrap();
                connection.flush().await.unwrap();
            });
        });
        let connector = Connector::for_pool_client(None).unwrap();
        let client = DataClient::new(connector, HandshakeRequest::Pool { api_key: None }, 1);
        let wire = vec![PoolKey::from_bytes(b"key")];
        let keys = HashedKeys {
            chain: derive_pool_chain("tenant", &wire),
            wire,
            salt: 0,
        };
        let mut batch = Batch {
            worker: holder.get_info().id,
            blocks: 0..1,
            items: &mut [Destination {
                segments: &mut [&mut [0; 8]],
                length: None,
            }],
            timeout: Duration::MAX,
            is_bulk: false,
        };
        let result = get_batch(&client, &keys, &mut batch).await;
        result.unwrap().unwrap();
        assert_eq!(batch.items[0].length, None);
    }
}
