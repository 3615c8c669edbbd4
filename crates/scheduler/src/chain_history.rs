//! Counts the turns of each session, which workers cannot do for blocks that they have evicted.
//!
//! A request is recorded under one key near the end of its chain, at one of a few **anchor** lengths.
//! A later request looks only at those lengths, so it also finds one whose last block differed.

use std::time::Duration;

use kvfleet_protocol::{BlockKey, ChainHistory, Timestamp, strip_transient_keys};

use crate::table::ShardedTable;

const ENTRY_LIFETIME: Duration = Duration::from_hours(2);
/// The significant bits of an anchor length. Each further one doubles the lookups of a new chain.
const ANCHOR_BITS: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Entry {
    use_count: u8,
    session_hash: Option<u8>,
    used_at: Timestamp,
}

/// By the hash of the anchor's last key. A collision only misjudges one chain's value.
#[derive(Default)]
pub(crate) struct HistoryTable(ShardedTable<Entry, 12>);

/// Returns the anchor lengths of `chain` with their keys, the longest first.
fn iter_anchors(chain: &[BlockKey]) -> impl Iterator<Item = (u32, u64)> + Clone {
    let round_down = |length: u32| {
        let shift = (length.checked_ilog2()? + 1).saturating_sub(ANCHOR_BITS);
        Some(length >> shift << shift)
    };
    let first = round_down(strip_transient_keys(chain).len() as u32);
    std::iter::successors(first, move |length| round_down(length - 1))
        .map(|length| (length, chain[length as usize - 1].to_head_fingerprint()))
}

impl HistoryTable {
    pub fn find_history(&self, now: Timestamp, chain: &[BlockKey]) -> ChainHistory {
        // A request that shares under a quarter of its blocks with another is no turn of its session.
        let mut anchors =
            iter_anchors(chain).take_while(|&(length, _)| 4 * length as usize >= chain.len());
        anchors.clone().for_each(|(_, key)| self.0.prefetch(key));
        let history = anchors.find_map(|(reused_block_count, key)| {
            let entry = self
                .0
                .find(key, |entry| now - entry.used_at < ENTRY_LIFETIME)?;
            Some(ChainHistory {
                use_count: entry.use_count,
                reused_block_count,
                idle_for: now - entry.used_at,
                session_hash: entry.session_hash,
                lifetime: None,
            })
        });
        history.unwrap_or_else(|| ChainHistory {
            session_hash: iter_anchors(chain).next().map(|(_, key)| key as u8),
            ..ChainHistory::default()
        })
    }

    /// Replaces the entry that gave `history`.
    pub fn record_request(&mut self, now: Timestamp, chain: &[BlockKey], history: ChainHistory) {
        // The last block often holds a question, which the next request replaces.
        let mut anchors = iter_anchors(&chain[..chain.len() - usize::from(chain.len() > 1)]);
        let Some((_, key)) = anchors.next() else {
            return;
        };
        if let Some(last_key) = chain[..history.reused_block_count as usize].last() {
            self.0.remove(last_key.to_head_fingerprint(), |_| true);
        }
        self.0.remove(key, |_| true);
        let entry = Entry {
            use_count: history.use_count.saturating_add(1),
            session_hash: history.session_hash,
            used_at: now,
        };
        (self.0).insert_expiring(key, entry, |other| now - other.used_at >= ENTRY_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_model::build_prompt;
    use kvfleet_protocol::Namespace;

    use super::*;

    #[test]
    fn turns_are_counted_while_a_chain_grows_and_its_last_block_changes() {
        let (mut table, interval) = (HistoryTable::default(), Duration::from_mins(10));
        for turn in 0..40 {
            let mut tokens = vec![0; 30 + 3 * usize::from(turn)];
            tokens.push(u32::from(turn) + 1);
            let chain = build_prompt(Namespace::default(), &tokens, 1).chain;
            let now = Timestamp::ZERO + interval * turn.into();
            let history = table.find_history(now, &chain);
            assert_eq!(history.use_count, turn);
            if turn > 0 {
                assert_eq!(history.idle_for, interval);
                let shared_count = chain.len() as u32 - 4;
                assert!(
                    (shared_count * 7 / 8..=shared_count).contains(&history.reused_block_count)
                );
            }
            table.record_request(now, &chain, history);
            assert_eq!(
                table.find_history(now + ENTRY_LIFETIME, &chain).use_count,
                0
            );
        }
    }
}
