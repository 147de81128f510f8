/// SplitMix64, forked by key. Any customer's or column's draws can be made alone, in any order and on any
/// thread, which a generator that must be seeded and run forward would make slow.
#[derive(Clone, Copy, Debug)]
pub(super) struct SeededRng(u64);

impl SeededRng {
    const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

    pub fn new(seed: u64) -> Self {
        Self(Self(seed).bits())
    }

    /// An independent generator. Different keys give different first [`SeededRng::bits`], as every step is a bijection.
    pub fn fork(self, key: u64) -> Self {
        Self::new(self.0 ^ key.wrapping_mul(Self::GOLDEN_GAMMA))
    }

    /// As it will be once it has made this many draws.
    pub fn after(self, draws: usize) -> Self {
        Self(self.0.wrapping_add(Self::GOLDEN_GAMMA.wrapping_mul(draws as u64)))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(Self::GOLDEN_GAMMA);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }

    /// From 0, and below 1.
    pub fn uniform(&mut self) -> f32 {
        (self.bits() >> 40) as i32 as f32 / (1 << 24) as f32
    }

    pub fn between(&mut self, low: f32, high: f32) -> f32 {
        low + (high - low) * self.uniform()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        f64::from(self.uniform()) < probability
    }

    /// Nearly a standard normal: the sum of five uniforms, from one draw.
    pub fn normal(&mut self) -> f32 {
        let bits = self.bits();
        // Five fields of 12 bits are added in pairs, and one product then gathers the three sums at the top.
        let pairs = (bits & 0x0fff_000f_ff00_0fff) + (bits >> 12 & 0x000f_ff00_0fff);
        let sum = pairs.wrapping_mul(1 << 48 | 1 << 24 | 1) >> 48;
        (sum as i32 as f32 - 2.5 * 4095.0) * ((12.0f32 / 5.0).sqrt() / 4096.0)
    }
}
