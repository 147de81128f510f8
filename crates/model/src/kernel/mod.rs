//! The matrix products, where training spends its time. Each gives the same bits on every processor.

#![allow(unsafe_code)]

pub mod bytes;
mod floats;
mod integers;
mod lanes;
mod rounded;
mod shallow;
mod sigmoids;
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
mod tiles;

pub use floats::{add_product, add_transposed_product};
pub use integers::{add_input_product, add_transposed_input_product};
pub use rounded::{Rounded, nearest};
pub use shallow::{MAX_SHALLOW_INPUTS, ShallowTowers};
pub use sigmoids::sigmoids;

/// Runs plain loops with wider registers than every x86-64 has. `work` must be `#[inline(always)]`.
/// The compiler never reorders or fuses float arithmetic, so the bits stay the same.
#[inline(always)]
pub fn widely<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        #[target_feature(enable = "avx512f")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has just reported the feature.
        return unsafe { with_avx512(work) };
    } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        #[target_feature(enable = "avx2,fma")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: likewise.
        return unsafe { with_avx2(work) };
    }
    work()
}
