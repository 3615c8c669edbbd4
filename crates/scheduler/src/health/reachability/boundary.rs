//! Decides from the fetches across one boundary whether it is cut. A boundary lies between the two
//! pools, or around a domain or a zone.

use crate::health::evidence::{BadFetch, Evidence, FetchEnd, FetchOutcome, Slot};

const WINDOW_SLOTS: u64 = 20;
/// With this share of failed fetches, about half of the requests would exhaust their attempts.
const MIN_CUT_FAILED_SHARE: f64 = 0.9;
/// From this share of failed fetches, retries that avoid one worker at a time are not enough.
const MIN_PARTIAL_FAILED_SHARE: f64 = 0.2;
/// Fewer failures can come from one broken pair.
const MIN_FAILURE_COUNT: u64 = 10;
/// Failures within fewer slots can come from one pause.
const MIN_FAILURE_SPAN_SLOTS: u64 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BoundaryState {
    /// No fetch in the window has failed.
    #[default]
    Open,
    Suspected,
    /// Lasts until no fetch in the window has failed, because plans then avoid the broken pairs.
    PartlyCut,
    Cut,
}

#[derive(Default)]
pub(super) struct Boundary {
    evidence: Evidence,
    pub state: BoundaryState,
    /// Nearly all fetches in the window have failed, however few they are.
    pub is_failing: bool,
}

impl Boundary {
    pub fn record_fetch(&mut self, slot: Slot, outcome: FetchOutcome) {
        let end = FetchEnd::Reader;
        self.evidence.record_fetch(slot, end, outcome, 0);
        if outcome == FetchOutcome::Failed {
            self.evidence.record_bad_fetch(BadFetch {
                slot,
                peer: 0,
                end,
                is_failed: true,
            });
            self.state = self.state.max(BoundaryState::Suspected);
        }
    }

    /// Updates the state. Returns whether it has changed to or from `Cut`.
    pub fn evaluate_slot(&mut self, slot: Slot) -> bool {
        let summary = self.evidence.summarize(slot, WINDOW_SLOTS, |_| false);
        let failed_share = summary.failed_count as f64 / summary.get_fetch_count() as f64;
        let was_cut = self.state == BoundaryState::Cut;
        self.is_failing = failed_share >= MIN_CUT_FAILED_SHARE;
        if was_cut {
            // Plans send nothing across a cut, so only a success ends it.
            if !self.is_failing && summary.get_fetch_count() > 0 {
                *self = Self::default();
            }
        } else if summary.failed_count == 0 {
            self.state = BoundaryState::Open;
        } else if summary.failed_count >= MIN_FAILURE_COUNT
            && summary.bad_span_slots >= MIN_FAILURE_SPAN_SLOTS
        {
            if self.is_failing {
                self.state = BoundaryState::Cut;
            } else if failed_share >= MIN_PARTIAL_FAILED_SHARE {
                self.state = BoundaryState::PartlyCut;
            }
        }
        was_cut != (self.state == BoundaryState::Cut)
    }
}
