//! The four things that the kernel asks of a vector register, for each instruction set.

/// A register of `f32`s.
///
/// Every method needs a processor with the implementor's instruction set. `load` and `store` touch
/// the first `count` values at the pointer, which must be valid, and `count` is 1 to `COUNT`.
pub trait Lanes: Copy {
    const COUNT: usize;
    unsafe fn splat(value: f32) -> Self;
    unsafe fn load(from: *const f32, count: usize) -> Self;
    unsafe fn store(self, to: *mut f32, count: usize);
    /// `self * factor + sum`, rounded once.
    unsafe fn mul_add(self, factor: Self, sum: Self) -> Self;
}

/// For any processor. The compiler vectorises it where it can.
impl Lanes for [f32; 4] {
    const COUNT: usize = 4;

    #[inline(always)]
    unsafe fn splat(value: f32) -> Self {
        [value; 4]
    }

    #[inline(always)]
    unsafe fn load(from: *const f32, count: usize) -> Self {
        // SAFETY: only the first `count` values are read.
        std::array::from_fn(|lane| if lane < count { unsafe { *from.add(lane) } } else { 0.0 })
    }

    #[inline(always)]
    unsafe fn store(self, to: *mut f32, count: usize) {
        // SAFETY: only the first `count` values are written.
        unsafe { to.copy_from_nonoverlapping(self.as_ptr(), count) }
    }

    #[inline(always)]
    unsafe fn mul_add(self, factor: Self, sum: Self) -> Self {
        std::array::from_fn(|lane| self[lane].mul_add(factor[lane], sum[lane]))
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::Lanes;

    impl Lanes for __m512 {
        const COUNT: usize = 16;

        #[inline(always)]
        unsafe fn splat(value: f32) -> Self {
            // SAFETY: the caller has AVX-512.
            unsafe { _mm512_set1_ps(value) }
        }

        #[inline(always)]
        unsafe fn load(from: *const f32, count: usize) -> Self {
            // SAFETY: the caller has AVX-512, and masked lanes are not read.
            unsafe { _mm512_maskz_loadu_ps(u16::MAX >> (16 - count), from) }
        }

        #[inline(always)]
        unsafe fn store(self, to: *mut f32, count: usize) {
            // SAFETY: the caller has AVX-512, and masked lanes are not written.
            unsafe { _mm512_mask_storeu_ps(to, u16::MAX >> (16 - count), self) }
        }

        #[inline(always)]
        unsafe fn mul_add(self, factor: Self, sum: Self) -> Self {
            // SAFETY: the caller has AVX-512.
            unsafe { _mm512_fmadd_ps(self, factor, sum) }
        }
    }

    /// An AVX2 mask of the first `count` lanes.
    #[inline(always)]
    fn first(count: usize) -> __m256i {
        bytemuck::cast::<[i32; 8], _>(std::array::from_fn(|lane| -i32::from(lane < count)))
    }

    impl Lanes for __m256 {
        const COUNT: usize = 8;

        #[inline(always)]
        unsafe fn splat(value: f32) -> Self {
            // SAFETY: the caller has AVX2.
            unsafe { _mm256_set1_ps(value) }
        }

        #[inline(always)]
        unsafe fn load(from: *const f32, count: usize) -> Self {
            // SAFETY: the caller has AVX2, and masked lanes are not read.
            unsafe { _mm256_maskload_ps(from, first(count)) }
        }

        #[inline(always)]
        unsafe fn store(self, to: *mut f32, count: usize) {
            // SAFETY: the caller has AVX2, and only `count` lanes are written.
            unsafe {
                // A masked store is slow on AMD, so the usual widths go without.
                match count {
                    1 => _mm_store_ss(to, _mm256_castps256_ps128(self)),
                    4 => _mm_storeu_ps(to, _mm256_castps256_ps128(self)),
                    _ => _mm256_maskstore_ps(to, first(count), self),
                }
            }
        }

        #[inline(always)]
        unsafe fn mul_add(self, factor: Self, sum: Self) -> Self {
            // SAFETY: the caller has FMA.
            unsafe { _mm256_fmadd_ps(self, factor, sum) }
        }
    }
}
