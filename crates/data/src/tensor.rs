//! Rosters, shards and labels are safetensors files, read in place at any alignment.

use bytes::Bytes;
use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::DataError;

/// The name and type of a tensor in a file.
pub struct Tensor {
    pub name: &'static str,
    pub dtype: Dtype,
}

impl Tensor {
    pub fn write(&self, shape: &[usize], elements: &[u8]) -> Result<Bytes, DataError> {
        Self::write_all(&[(self, shape, elements)])
    }

    /// One file of several tensors, each with its shape and its elements.
    pub fn write_all(tensors: &[(&Self, &[usize], &[u8])]) -> Result<Bytes, DataError> {
        let views = tensors.iter().map(|&(tensor, shape, elements)| {
            Ok((tensor.name, TensorView::new(tensor.dtype, shape.to_vec(), elements)?))
        });
        let file = views.collect::<Result<Vec<_>, _>>().and_then(|views| safetensors::serialize(views, None));
        file.map(Bytes::from).map_err(|error| tensors[0].0.damaged(error))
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

    pub fn read_array<const BYTES: usize>(&self, file: &Bytes) -> Result<[u8; BYTES], DataError> {
        self.read::<1>(file)?.1[..].try_into().map_err(|_| self.damaged("its tensor has the wrong length"))
    }

    pub fn damaged(&self, reason: impl ToString) -> DataError {
        DataError::Damaged { what: self.name, reason: reason.to_string() }
    }
}
