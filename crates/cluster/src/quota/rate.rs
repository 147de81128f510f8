//! A token bucket that can go into debt, for costs that are only known once they have been incurred.

use std::time::Duration;

use tokio::time::Instant;

/// A node that was paused reads at most this much of a backlog, since its peers hang up after 6 s.
const BURST_SECONDS: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub struct Rate {
    per_second: u64,
    burst: u64,
}

impl Rate {
    pub const UNLIMITED: Self = Self::per_second(1 << 50);

    pub const fn per_second(per_second: u64) -> Self {
        Self { per_second, burst: per_second * BURST_SECONDS }
    }

    pub const fn with_burst(self, burst: u64) -> Self {
        Self { burst, ..self }
    }

    pub fn times(self, factor: f64) -> Self {
        let [per_second, burst] = [self.per_second, self.burst].map(|it| (it as f64 * factor).ceil() as u64);
        Self { per_second, burst }
    }
}

pub struct TokenBucket {
    rate: Rate,
    /// Between minus and plus the burst. The debt is capped so that a flood is forgiven soon after it ends.
    tokens: f64,
    refilled: Instant,
}

impl TokenBucket {
    /// It starts full.
    pub fn new(rate: Rate) -> Self {
        Self { rate, tokens: rate.burst as f64, refilled: Instant::now() }
    }

    /// Takes one token, if there is one.
    pub fn take(&mut self) -> bool {
        self.spend(1)
    }

    /// Takes these tokens if there is at least one, and goes into debt for the rest.
    pub fn spend(&mut self, tokens: usize) -> bool {
        let has_one = self.has_token();
        self.tokens -= if has_one { tokens as f64 } else { 0.0 };
        has_one
    }

    pub(super) fn has_token(&mut self) -> bool {
        self.refill();
        self.tokens >= 1.0
    }

    /// Takes tokens whether or not there are enough. If not, returns how long the debt will last.
    pub fn charge(&mut self, tokens: usize) -> Option<Duration> {
        self.refill();
        self.tokens = (self.tokens - tokens as f64).max(-(self.rate.burst as f64));
        (self.tokens < 0.0).then(|| Duration::from_secs_f64(-self.tokens / self.rate.per_second as f64))
    }

    /// How many tokens it lacks of its burst.
    pub fn used(&mut self) -> u64 {
        self.refill();
        (self.rate.burst as f64 - self.tokens) as u64
    }

    pub fn burst(&self) -> u64 {
        self.rate.burst
    }

    /// Gives tokens back, but never beyond the burst.
    pub(super) fn refund(&mut self, tokens: usize) {
        self.tokens += tokens as f64;
        self.refill();
    }

    fn refill(&mut self) {
        let now = Instant::now();
        let earned = (now - self.refilled).as_secs_f64() * self.rate.per_second as f64;
        (self.tokens, self.refilled) = ((self.tokens + earned).min(self.rate.burst as f64), now);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bucket_allows_its_burst_and_then_its_rate() {
        let mut bucket = TokenBucket::new(Rate::per_second(2).with_burst(5));
        let mut taken = || (0..100).filter(|_| bucket.take()).count();
        assert_eq!(taken(), 5);
        advance(Duration::from_secs(1)).await;
        assert_eq!(taken(), 2);
        advance(Duration::from_secs(3600)).await;
        assert_eq!(taken(), 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_debt_lasts_until_it_is_earned_back_but_not_for_ever() {
        let mut bucket = TokenBucket::new(Rate::per_second(100));
        assert_eq!(bucket.charge(1000), None);
        assert_eq!(bucket.charge(200), Some(Duration::from_secs(2)));
        assert_eq!(bucket.charge(usize::MAX), Some(Duration::from_secs(BURST_SECONDS)));
    }
}
