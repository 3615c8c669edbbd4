//! The workloads `returning` and `daily`, in which users return to their documents after hours.
//!
//! A session is a run of requests about one document. Sessions start as a Poisson process. Each
//! start goes to the return that has been due longest, or else to an upload, so the request rate
//! does not depend on how many returns are due. See journal/daily-workload.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::f64::consts::TAU;
use std::ops::Range;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_distr::{Beta, Exp1, StandardNormal};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::options::HOUR;
use super::schedule::{ArrivalClock, RateCycle};
use super::synthetic::{
    FOLLOW_UP_SHARE, HOT_SHARE, QUESTION_TOKENS, create_arrival, get_hot_segment,
    get_rate_at_full_load, sample_document_tokens,
};
use super::{
    ContentKind, RequestClass, RunPlan, ScheduledRequest, WorkloadName, WorkloadOptions,
    create_segment,
};

/// The share of all requests that are returns, in steady state.
const RETURN_SHARE: f64 = 0.15 * FOLLOW_UP_SHARE;
/// The share of all requests that start a session.
const SESSION_START_SHARE: f64 = 1.0 - FOLLOW_UP_SHARE + RETURN_SHARE;
/// The second parameter of the beta distribution of [`Session::continuation_probability`]. It and
/// the think times are fitted to the Mooncake conversation trace.
const CONTINUATION_BETA: f64 = 2.6;
/// Gives a session a mean of `1 / SESSION_START_SHARE` requests.
const CONTINUATION_ALPHA: f64 = (CONTINUATION_BETA - 1.0) * (1.0 / SESSION_START_SHARE - 1.0);
const MEDIAN_THINK_TIME: Duration = Duration::from_secs(140);
const THINK_SIGMA_BETWEEN_SESSIONS: f64 = 0.59;
const THINK_SIGMA_WITHIN_SESSION: f64 = 0.84;
/// Session lengths are heavy-tailed. A document is dropped when its prompt exceeds this.
const MAX_PROMPT_TOKENS: u32 = 1 << 19;
/// The rate of `daily` is constant within each of this many parts of a day.
const PHASES_PER_DAY: u32 = 24 * 60;

/// Returns the rate of `daily` after `day_count` days, as a share of its peak.
fn get_daily_factor(day_count: f64) -> f64 {
    0.6 - 0.4 * (TAU * day_count).cos()
}

fn create_daily_cycle(day: Duration) -> RateCycle {
    let phase_count = f64::from(PHASES_PER_DAY);
    let factors =
        (0..PHASES_PER_DAY).map(|index| get_daily_factor((f64::from(index) + 0.5) / phase_count));
    RateCycle {
        phases: factors
            .map(|factor| (day.as_secs_f64() / phase_count, factor))
            .collect(),
    }
}

/// Returns the last peak hour of `daily` that lies entirely within `scored_time`.
pub(super) fn find_peak_hour(
    scored_time: &Range<Duration>,
    day: Duration,
) -> Option<Range<Duration>> {
    (0..)
        .map(|day_index| day * day_index + day / 2)
        .map(|peak| peak - day / 48..peak + day / 48)
        .take_while(|hour| hour.end <= scored_time.end)
        .last()
        .filter(|hour| hour.start >= scored_time.start)
}

#[derive(Clone, Copy)]
struct LogNormalTime {
    median: Duration,
    sigma: f64,
}

impl LogNormalTime {
    fn sample_time(self, random: &mut impl Rng) -> Duration {
        let deviation: f64 = random.sample(StandardNormal);
        self.median.mul_f64((self.sigma * deviation).exp())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Document {
    number: u64,
    tenant_index: u16,
    /// The length of the next prompt about it.
    prompt_tokens: u32,
}

/// A session draws its own parameters, so its past requests predict its next one.
struct Session {
    document: Document,
    /// The probability of another request after each one.
    continuation_probability: f64,
    think_time: LogNormalTime,
}

pub(super) struct ReturningTraffic {
    workload: WorkloadName,
    seed: u64,
    random: Xoshiro256PlusPlus,
    session_clock: ArrivalClock,
    /// Absent once the load stays 0.
    next_session_at: Option<Duration>,
    /// Present for `daily`.
    day: Option<Duration>,
    hot_time: Range<Duration>,
    tenant_distribution: WeightedIndex<f64>,
    continuation_distribution: Beta<f64>,
    median_think_time: LogNormalTime,
    return_gap: LogNormalTime,
    document_count: u64,
    /// By the time of the next request and the document's number.
    open_sessions: BTreeMap<(Duration, u64), Session>,
    /// Documents, each with the time from which its return is due.
    pending_returns: BinaryHeap<Reverse<(Duration, Document)>>,
}

impl ReturningTraffic {
    pub fn new(options: &WorkloadOptions, plan: &RunPlan) -> anyhow::Result<Self> {
        let day = plan.day;
        let (return_hours, return_sigma) = if day.is_some() { (4, 1.3) } else { (1, 0.8) };
        let mut traffic = Self {
            workload: options.workload,
            seed: options.seed,
            random: Xoshiro256PlusPlus::seed_from_u64(options.seed),
            session_clock: ArrivalClock::new(
                plan.load.unwrap_or_default(),
                &options.load_steps,
                SESSION_START_SHARE * get_rate_at_full_load(options.workload, plan.fleet),
                day.map_or_else(RateCycle::new_constant, create_daily_cycle),
            ),
            next_session_at: None,
            day,
            hot_time: plan.hot_time.clone().unwrap_or_default(),
            tenant_distribution: WeightedIndex::new(
                plan.tenants.iter().map(|tenant| tenant.share),
            )?,
            continuation_distribution: Beta::new(CONTINUATION_ALPHA, CONTINUATION_BETA)?,
            median_think_time: LogNormalTime {
                median: options.scale_time(MEDIAN_THINK_TIME),
                sigma: THINK_SIGMA_BETWEEN_SESSIONS,
            },
            return_gap: LogNormalTime {
                median: options.scale_to_day(return_hours * HOUR),
                sigma: return_sigma,
            },
            document_count: 0,
            open_sessions: BTreeMap::new(),
            pending_returns: BinaryHeap::new(),
        };
        traffic.schedule_next_session();
        Ok(traffic)
    }

    fn schedule_next_session(&mut self) {
        let gap = self.random.sample(Exp1);
        self.next_session_at = self.session_clock.advance_time(gap, |rest| rest);
    }

    /// Returns the class of the session's first request, and the session.
    fn start_session(&mut self, now: Duration) -> (RequestClass, Session) {
        let (class, document) = match self.pending_returns.peek() {
            Some(&Reverse((due_at, document))) if due_at <= now => {
                self.pending_returns.pop();
                (RequestClass::Return, document)
            }
            _ => {
                self.document_count += 1;
                let document = Document {
                    number: self.document_count,
                    tenant_index: self.random.sample(&self.tenant_distribution) as u16,
                    prompt_tokens: sample_document_tokens(&mut self.random),
                };
                (RequestClass::Upload, document)
            }
        };
        let session = Session {
            document,
            continuation_probability: self.random.sample(self.continuation_distribution),
            think_time: LogNormalTime {
                median: self.median_think_time.sample_time(&mut self.random),
                sigma: THINK_SIGMA_WITHIN_SESSION,
            },
        };
        (class, session)
    }

    /// Draws what follows the request of `session` at `now`: another one, a return or nothing.
    fn schedule_next_request(&mut self, now: Duration, mut session: Session) {
        session.document.prompt_tokens += QUESTION_TOKENS;
        if session.document.prompt_tokens > MAX_PROMPT_TOKENS {
            return;
        }
        if self.random.random_bool(session.continuation_probability) {
            self.schedule_follow_up(now, session);
        } else if self.random.random_bool(RETURN_SHARE / SESSION_START_SHARE) {
            let at = self.sample_return_time(now);
            self.pending_returns.push(Reverse((at, session.document)));
        }
    }

    /// Returns a question about the hot prefix, which replaces the request of `session`. A postponed
    /// follow-up adds a request and a cancelled session removes some, so the total rate stays.
    fn replace_with_hot_request(
        &mut self,
        now: Duration,
        class: RequestClass,
        session: Session,
    ) -> ScheduledRequest {
        match class {
            RequestClass::FollowUp => self.schedule_follow_up(now, session),
            RequestClass::Return => self.pending_returns.push(Reverse((now, session.document))),
            _ => {}
        }
        self.document_count += 1;
        let (prefix, number) = (get_hot_segment(self.seed), self.document_count);
        let question = create_segment(self.seed, ContentKind::Session, number, QUESTION_TOKENS);
        let prompt = [prefix, question].into_iter().collect();
        create_arrival(
            self.workload,
            now,
            RequestClass::HotPrefix,
            0,
            prompt,
            prefix.token_count,
        )
    }

    fn schedule_follow_up(&mut self, now: Duration, session: Session) {
        let at = now + session.think_time.sample_time(&mut self.random);
        self.open_sessions
            .insert((at, session.document.number), session);
    }

    /// For `daily`, rejection sampling weights the density of the gap by the curve.
    fn sample_return_time(&mut self, now: Duration) -> Duration {
        loop {
            let at = now + self.return_gap.sample_time(&mut self.random);
            let weight = (self.day).map_or(1.0, |day| get_daily_factor(at.div_duration_f64(day)));
            if self.random.random::<f64>() < weight {
                return at;
            }
        }
    }
}

impl Iterator for ReturningTraffic {
    type Item = ScheduledRequest;

    fn next(&mut self) -> Option<ScheduledRequest> {
        let next_session_at = self.next_session_at;
        let follow_up = (self.open_sessions.first_entry())
            .filter(|entry| next_session_at.is_none_or(|at| entry.key().0 <= at));
        let (at, (class, session)) = match follow_up {
            Some(entry) => (entry.key().0, (RequestClass::FollowUp, entry.remove())),
            None => {
                let at = next_session_at?;
                self.schedule_next_session();
                (at, self.start_session(at))
            }
        };
        let Document {
            number,
            tenant_index,
            prompt_tokens,
        } = session.document;
        // The seeding request has cached the hot prefix only for the first tenant.
        if tenant_index == 0 && self.hot_time.contains(&at) && self.random.random_bool(HOT_SHARE) {
            return Some(self.replace_with_hot_request(at, class, session));
        }
        self.schedule_next_request(at, session);
        let segment = create_segment(self.seed, ContentKind::Session, number, prompt_tokens);
        let shared_tokens = match class {
            RequestClass::Upload => 0,
            _ => prompt_tokens - QUESTION_TOKENS,
        };
        Some(create_arrival(
            self.workload,
            at,
            class,
            tenant_index,
            [segment].into_iter().collect(),
            shared_tokens,
        ))
    }
}
