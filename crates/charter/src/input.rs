/// One of the numbers that a member's towers read, as a count of [`Input::STEP`]s. It reaches about ±4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Input(pub i8);

impl Input {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(32);
    pub const STEP: f32 = 1.0 / Self::ONE.0 as f32;

    pub fn nearest(value: f32) -> Self {
        Self((value / Self::STEP).round() as i8)
    }

    pub fn value(self) -> f32 {
        f32::from(self.0) * Self::STEP
    }
}
