//! An engine for the Reed-Solomon library, on processors with GFNI and AVX-512. It gives the same
//! shards as the library's own, which take twice as long and need a table of 8 MiB.
//!
//! A chunk of 64 bytes holds the low bytes of 32 symbols, and then their high bytes.

use std::arch::x86_64::{
    __m512i, _mm512_gf2p8affine_epi64_epi8, _mm512_shuffle_i64x2, _mm512_xor_si512,
};
use std::iter::zip;
use std::sync::LazyLock;

use bytemuck::cast;
use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};

use super::SHARDS_MAX;

/// The library pads the original shards to a power of two, and then all shards.
const POINTS_MAX: usize = 2 * SHARDS_MAX.next_power_of_two();

/// It exists only where the processor has those instructions.
#[derive(Clone, Copy)]
pub(super) struct Gfni(());

/// Multiplies by one symbol. That is a matrix of 16 by 16 bits, which is kept as four of 8 by 8: those
/// that give each byte's part in the same byte of the product, and those that give its part in the other.
#[derive(Clone, Copy)]
struct Factor {
    same: __m512i,
    other: __m512i,
}

impl Factor {
    fn with_logarithm(logarithm: GfElement) -> Self {
        let tables::ExpLog { exp, log } = tables::get_exp_log();
        let columns: [_; 16] =
            std::array::from_fn(|bit| tables::mul(1 << bit, logarithm, exp, log));
        // The instruction takes the row of the highest bit first.
        let matrix = |to: usize, from: usize| {
            let bit = |row: usize, column: usize| (columns[from + column] >> (to + row) & 1) as u8;
            let row = |at| (0..8).map(|column| bit(7 - at, column) << column).sum();
            [std::array::from_fn::<u8, 8, _>(row); 4]
        };
        Self { same: cast([matrix(0, 0), matrix(8, 8)]), other: cast([matrix(0, 8), matrix(8, 0)]) }
    }

    #[target_feature(enable = "avx512f,gfni")]
    fn times(&self, chunk: __m512i) -> __m512i {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(chunk, chunk);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(chunk, self.same),
            _mm512_gf2p8affine_epi64_epi8::<0>(swapped, self.other),
        )
    }
}

/// The transforms' factors. In the library's table the modulus stands for zero.
static SKEWS: LazyLock<Vec<Factor>> = LazyLock::new(|| {
    let factor = |skew: &GfElement| match *skew {
        GF_MODULUS => Factor { same: cast([0_u8; 64]), other: cast([0_u8; 64]) },
        logarithm => Factor::with_logarithm(logarithm),
    };
    tables::get_skew()[..POINTS_MAX].iter().map(factor).collect()
});

/// The arguments of [`Engine::fft`].
#[derive(Clone, Copy)]
struct Span {
    first: usize,
    size: usize,
    needed: usize,
    skew: usize,
}

#[target_feature(enable = "avx512f,gfni")]
fn butterfly<const IS_INVERSE: bool>(a: &mut __m512i, b: &mut __m512i, factor: &Factor) {
    if IS_INVERSE {
        *b = _mm512_xor_si512(*b, *a);
        *a = _mm512_xor_si512(*a, factor.times(*b));
    } else {
        *a = _mm512_xor_si512(*a, factor.times(*b));
        *b = _mm512_xor_si512(*b, *a);
    }
}

/// The layer that pairs shards which are `distance` apart.
#[target_feature(enable = "avx512f,gfni")]
fn one_layer<const IS_INVERSE: bool>(shards: &mut ShardsRefMut, span: Span, distance: usize) {
    for start in (0..span.needed).step_by(2 * distance) {
        let factor = SKEWS[span.skew + start + distance - 1];
        for shard in start..start + distance {
            let (first, second) = shards.dist2_mut(span.first + shard, distance);
            for (first, second) in zip(first, second) {
                let [mut a, mut b] = cast([*first, *second]);
                butterfly::<IS_INVERSE>(&mut a, &mut b, &factor);
                [*first, *second] = cast([a, b]);
            }
        }
    }
}

/// That layer and the next wider one. The cache sets the pace, so this is nearly twice as quick as two passes.
#[target_feature(enable = "avx512f,gfni")]
fn two_layers<const IS_INVERSE: bool>(shards: &mut ShardsRefMut, span: Span, distance: usize) {
    for start in (0..span.needed).step_by(4 * distance) {
        let [low, wide, high] = [1, 2, 3].map(|at| SKEWS[span.skew + start + at * distance - 1]);
        for shard in start..start + distance {
            let (first, second, third, fourth) = shards.dist4_mut(span.first + shard, distance);
            for ((first, second), (third, fourth)) in zip(zip(first, second), zip(third, fourth)) {
                let [mut a, mut b, mut c, mut d] = cast([*first, *second, *third, *fourth]);
                for is_wide in [!IS_INVERSE, IS_INVERSE] {
                    if is_wide {
                        butterfly::<IS_INVERSE>(&mut a, &mut c, &wide);
                        butterfly::<IS_INVERSE>(&mut b, &mut d, &wide);
                    } else {
                        butterfly::<IS_INVERSE>(&mut a, &mut b, &low);
                        butterfly::<IS_INVERSE>(&mut c, &mut d, &high);
                    }
                }
                [*first, *second, *third, *fourth] = cast([a, b, c, d]);
            }
        }
    }
}

#[target_feature(enable = "avx512f,gfni")]
fn transform<const IS_INVERSE: bool>(shards: &mut ShardsRefMut, span: Span) {
    let passes = span.size.ilog2().div_ceil(2);
    for pass in 0..passes {
        match 4_usize.pow(if IS_INVERSE { pass } else { passes - 1 - pass }) {
            distance if 4 * distance > span.size => one_layer::<IS_INVERSE>(shards, span, distance),
            distance => two_layers::<IS_INVERSE>(shards, span, distance),
        }
    }
}

#[target_feature(enable = "avx512f,gfni")]
fn multiply(chunks: &mut [[u8; 64]], factor: Factor) {
    chunks.iter_mut().for_each(|chunk| *chunk = cast(factor.times(cast(*chunk))));
}

impl Gfni {
    pub fn new() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("gfni"))
            .then_some(Self(()))
    }
}

#[expect(unsafe_code, reason = "these need only the instructions that `new` has found")]
impl Engine for Gfni {
    fn fft(&self, data: &mut ShardsRefMut, first: usize, size: usize, needed: usize, skew: usize) {
        unsafe { transform::<false>(data, Span { first, size, needed, skew }) }
    }

    fn ifft(&self, data: &mut ShardsRefMut, first: usize, size: usize, needed: usize, skew: usize) {
        unsafe { transform::<true>(data, Span { first, size, needed, skew }) }
    }

    fn mul(&self, chunks: &mut [[u8; 64]], logarithm: GfElement) {
        unsafe { multiply(chunks, Factor::with_logarithm(logarithm)) }
    }
}
