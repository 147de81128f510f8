//! Rosters, shards and labels are safetensors files of one tensor each, read in place at any alignment.

use bytes::Bytes;
use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::DataError;

/// The name and type of a file's one tensor.
pub struct Tensor {
    pub name: &'static str,
    pub dtype: Dtype,
}

impl Tensor {
    pub fn write(&self, shape: &[usize], elements: &[u8]) -> Result<Bytes, DataError> {
        TensorView::new(self.dtype, shape.to_vec(), elements)
            .and_then(|view| safetensors::serialize([(self.name, view)], None))
            .map(Bytes::from)
            .map_err(|error| self.damaged(error))
    }

    /// The shape, and the elements as a slice of `file`.
    pub fn read<const RANK: usize>(&self, file: &Bytes) -> Result<([usize; RANK], Bytes), DataError> {
        let view = SafeTensors::deserialize(file)
            .and_then(|tensors| tensors.tensor(self.name))
            .map_err(|error: SafeTensorError| self.damaged(error))?;
        match view.shape().try_into() {
            Ok(shape) if view.dtype() == self.dtype => Ok((shape, file.slice_ref(view.data()))),
            _ => Err(self.damaged("its tensor has the wrong type or rank")),
        }
    }

    pub fn damaged(&self, reason: impl ToString) -> DataError {
        DataError::Damaged { what: self.name, reason: reason.to_string() }
    }
}
