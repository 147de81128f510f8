//! Weights and checkpoints as safetensors.
//!
//! A network is four tensors under one prefix: `towers` for a member's, `head.00` and so on for the
//! heads, in the order of the layout's panels. In NumPy, with `x` of shape (rows, inputs):
//!
//! ```text
//! h = maximum(einsum("ri,ish->rsh", x, hidden.weight) + hidden.bias, 0)
//! z = einsum("rsh,sho->rso", h, output.weight) + output.bias
//! ```
//!
//! A tower's `x` is in whole 32nds, and its first product is taken exactly, with weights rounded to
//! 16 bits. Without this rounding, an embedding now and then lands on the next byte:
//!
//! ```text
//! scale = min(32767, (2**31 - 1) // (128 * inputs)) / maximum(abs(hidden.weight).max(0), 1e-20)
//! sums = einsum("ri,ish->rsh", int32(32 * x), int32(rint(hidden.weight * scale)))
//! h = maximum(float32(sums) * (1 / 32 / scale) + hidden.bias, 0)
//! ```
//!
//! With `n` sealed levels on each side of zero, a tower's value is `round(n * z / sqrt(1 + z * z)) / n`,
//! and is sent as the nearest number of 127ths. A head's `x` is its members' values side by side, and its
//! `z` is log-odds. A checkpoint adds the optimiser's tensors. Towers also have a `salt`, which is no weight.
//! `start.00` and so on are what a refit begins from, and play no part in a risk.
//!
//! Under the anchored layer, the `x` of each head but the first goes on with the values of the bank's first tower.
//! With `scores`, those heads give [terms](crate::terms), and `no_record` has each one's for a value of 0. A member sends that
//! just when its inputs are its towers' `blank`, and otherwise the middle of one of 30 equal parts of -1 to 1.
//! With application fields, a head's `x` ends with each field's rank among the `application.*.quantiles`.
//! With products, it goes on with 1 or 0 for each `product.*` in the order of their names, less that tensor's first number.

use bytemuck::{Pod, cast_slice, pod_read_unaligned};
use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::{matrix::Floats, network::Shape};

#[derive(Debug, thiserror::Error)]
pub enum WeightsError {
    #[error("the weights are not a whole safetensors file of this model: {0}")]
    Format(#[from] SafeTensorError),
    #[error(
        "the weights were trained under another `privacy.disclosure` or `learning` than the charter's, or on other \
         columns; train afresh (tensor `{name}` is {found}, not {expected})"
    )]
    Shape { name: String, found: String, expected: String },
    #[error("the heads were fitted to other application fields than the charter lists; train afresh")]
    OtherFields,
    #[error("the charter has gained or lost its `products` since the heads were fitted; train afresh")]
    OtherProducts,
    #[error("the heads were trained under another `top_layer` than the charter's; train afresh")]
    OtherLayer,
    #[error("the heads were not fitted under the charter's `risk_rises_with`; train afresh")]
    NotMonotone,
}

const _: () = assert!(cfg!(target_endian = "little"), "tensors are stored as they lie in memory");

/// What a tensor can hold.
pub trait Element: Pod {
    const DTYPE: Dtype;
}

impl Element for f32 {
    const DTYPE: Dtype = Dtype::F32;
}

impl Element for u64 {
    const DTYPE: Dtype = Dtype::U64;
}

impl Element for i16 {
    const DTYPE: Dtype = Dtype::I16;
}

impl Element for u8 {
    const DTYPE: Dtype = Dtype::U8;
}

#[derive(Default)]
pub struct Writer(Vec<(String, Dtype, Vec<usize>, Vec<u8>)>);

impl Writer {
    pub fn weights(&mut self, prefix: &str, shape: Shape, mut values: &[f32]) {
        for (name, dimensions) in shape.tensors() {
            let part;
            (part, values) = values.split_at(dimensions.iter().product());
            self.tensor(&format!("{prefix}.{name}"), dimensions, part);
        }
    }

    pub fn number(&mut self, name: &str, number: impl Element) {
        self.tensor(name, Vec::new(), &[number]);
    }

    pub fn vector(&mut self, name: &str, values: &[impl Element]) {
        self.tensor(name, vec![values.len()], values);
    }

    fn tensor<T: Element>(&mut self, name: &str, dimensions: Vec<usize>, values: &[T]) {
        self.0.push((name.to_owned(), T::DTYPE, dimensions, cast_slice(values).into()));
    }

    /// There is no metadata, whose order safetensors does not keep stable.
    pub fn finish(self) -> Vec<u8> {
        let views = self.0.iter().map(|(name, dtype, dimensions, bytes)| {
            (name, TensorView::new(*dtype, dimensions.clone(), bytes).expect("the bytes fill the dimensions"))
        });
        safetensors::serialize(views, None).expect("the header is small")
    }
}

pub struct Reader<'a>(SafeTensors<'a>);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Self, WeightsError> {
        Ok(Self(SafeTensors::deserialize(bytes)?))
    }

    /// How many inputs the network under this prefix says that it has.
    pub fn inputs(&self, prefix: &str) -> Result<usize, WeightsError> {
        Ok(self.0.tensor(&format!("{prefix}.hidden.weight"))?.shape().first().copied().unwrap_or(0))
    }

    /// How many tensors have a name that begins so.
    pub fn count_under(&self, prefix: &str) -> usize {
        self.names_under(prefix).len()
    }

    /// What follows the prefix in each tensor's name that has it, in order.
    pub fn names_under(&self, prefix: &str) -> Vec<&str> {
        let mut names =
            Vec::from_iter(self.0.names().into_iter().filter_map(|name| name.strip_prefix(prefix)));
        names.sort_unstable();
        names
    }

    pub fn weights(&self, prefix: &str, shape: Shape) -> Result<Floats, WeightsError> {
        let mut values = Vec::new();
        for (name, dimensions) in shape.tensors() {
            values.extend(self.tensor::<f32>(&format!("{prefix}.{name}"), &dimensions)?);
        }
        Ok(Floats::from(values.as_slice()))
    }

    pub fn number<T: Element>(&self, name: &str) -> Result<T, WeightsError> {
        Ok(self.tensor(name, &[])?[0])
    }

    pub fn vector<T: Element>(&self, name: &str, length: usize) -> Result<Vec<T>, WeightsError> {
        self.tensor(name, &[length])
    }

    fn tensor<T: Element>(&self, name: &str, dimensions: &[usize]) -> Result<Vec<T>, WeightsError> {
        let tensor = self.0.tensor(name)?;
        if (tensor.dtype(), tensor.shape()) == (T::DTYPE, dimensions) {
            return Ok(tensor.data().chunks_exact(size_of::<T>()).map(pod_read_unaligned).collect());
        }
        Err(WeightsError::Shape {
            name: name.to_owned(),
            found: format!("{} {:?}", tensor.dtype(), tensor.shape()),
            expected: format!("{} {dimensions:?}", T::DTYPE),
        })
    }
}
