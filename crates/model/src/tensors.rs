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
//! With application fields, a head's `x` ends with each field's rank among the `application.*.quantiles`.

use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::{matrix::Floats, network::Shape};

#[derive(Debug, thiserror::Error)]
pub enum WeightsError {
    #[error("the weights are not a whole safetensors file of this model: {0}")]
    Format(#[from] SafeTensorError),
    #[error(
        "tensor `{name}` is {found}, not {expected}: it was trained under another charter or on other columns"
    )]
    Shape { name: String, found: String, expected: String },
    #[error("the heads were fitted to other application fields than the charter lists; train afresh")]
    OtherFields,
    #[error("the heads were not fitted under the charter's `risk_rises_with`; train afresh")]
    NotMonotone,
}

#[derive(Default)]
pub struct Writer(Vec<(String, Dtype, Vec<usize>, Vec<u8>)>);

impl Writer {
    pub fn weights(&mut self, prefix: &str, shape: Shape, values: &[f32]) {
        let mut values = values.iter();
        for (name, dimensions) in shape.tensors() {
            let part = values.by_ref().take(dimensions.iter().product());
            let bytes = part.flat_map(|value| value.to_le_bytes()).collect();
            self.0.push((format!("{prefix}.{name}"), Dtype::F32, dimensions, bytes));
        }
    }

    pub fn number(&mut self, name: &str, number: f32) {
        self.0.push((name.to_owned(), Dtype::F32, Vec::new(), number.to_le_bytes().into()));
    }

    pub fn vector(&mut self, name: &str, values: &[f32]) {
        let bytes = values.iter().flat_map(|value| value.to_le_bytes()).collect();
        self.0.push((name.to_owned(), Dtype::F32, vec![values.len()], bytes));
    }

    pub fn count(&mut self, name: &str, count: u64) {
        self.0.push((name.to_owned(), Dtype::U64, Vec::new(), count.to_le_bytes().into()));
    }

    pub fn integers(&mut self, name: &str, integers: &[i16]) {
        let bytes = integers.iter().flat_map(|integer| integer.to_le_bytes()).collect();
        self.0.push((name.to_owned(), Dtype::I16, vec![integers.len()], bytes));
    }

    pub fn bits(&mut self, name: &str, bytes: Vec<u8>) {
        self.0.push((name.to_owned(), Dtype::U8, vec![bytes.len()], bytes));
    }

    pub fn salt(&mut self, salt: [u8; 32]) {
        self.0.push(("salt".to_owned(), Dtype::U8, vec![salt.len()], salt.into()));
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
        self.0.names().into_iter().filter(|name| name.starts_with(prefix)).count()
    }

    pub fn weights(&self, prefix: &str, shape: Shape) -> Result<Floats, WeightsError> {
        let mut values = Vec::new();
        for (name, dimensions) in shape.tensors() {
            let bytes = self.bytes(&format!("{prefix}.{name}"), Dtype::F32, &dimensions)?;
            values.extend(bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes));
        }
        Ok(Floats::from(values.as_slice()))
    }

    pub fn number(&self, name: &str) -> Result<f32, WeightsError> {
        Ok(f32::from_bits(u32::from_le(bytemuck::pod_read_unaligned(self.bytes(name, Dtype::F32, &[])?))))
    }

    pub fn vector(&self, name: &str, length: usize) -> Result<Vec<f32>, WeightsError> {
        Ok(self
            .bytes(name, Dtype::F32, &[length])?
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(f32::from_le_bytes)
            .collect())
    }

    pub fn count(&self, name: &str) -> Result<u64, WeightsError> {
        Ok(u64::from_le(bytemuck::pod_read_unaligned(self.bytes(name, Dtype::U64, &[])?)))
    }

    pub fn integers(&self, name: &str, count: usize) -> Result<Vec<i16>, WeightsError> {
        Ok(self
            .bytes(name, Dtype::I16, &[count])?
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(i16::from_le_bytes)
            .collect())
    }

    pub fn bits(&self, name: &str, bytes: usize) -> Result<Vec<u8>, WeightsError> {
        self.bytes(name, Dtype::U8, &[bytes]).map(Vec::from)
    }

    pub fn salt(&self) -> Result<[u8; 32], WeightsError> {
        Ok(bytemuck::pod_read_unaligned(self.bytes("salt", Dtype::U8, &[32])?))
    }

    fn bytes(&self, name: &str, dtype: Dtype, dimensions: &[usize]) -> Result<&'a [u8], WeightsError> {
        let tensor = self.0.tensor(name)?;
        if (tensor.dtype(), tensor.shape()) == (dtype, dimensions) {
            return Ok(tensor.data());
        }
        Err(WeightsError::Shape {
            name: name.to_owned(),
            found: format!("{} {:?}", tensor.dtype(), tensor.shape()),
            expected: format!("{dtype} {dimensions:?}"),
        })
    }
}
