//! Rosters, shards and labels are safetensors files, read in place at any alignment.

use std::ops::DerefMut;

use bytes::Bytes;
use safetensors::{
    Dtype, SafeTensorError, SafeTensors,
    tensor::{Metadata, TensorInfo, TensorView},
};

use crate::{DataError, Scratch};

/// The name and type of a tensor in a file.
pub struct Tensor {
    pub name: &'static str,
    pub dtype: Dtype,
}

impl Tensor {
    pub fn write(&self, shape: &[usize], elements: &[u8]) -> Result<Bytes, DataError> {
        Self::write_all(&[(self, shape, elements)])
    }

    /// The file that [`Self::write`] makes of bytes that are all zero, and where they begin in it. Filling it in
    /// spares a copy.
    pub fn zeros(&self, shape: &[usize]) -> Result<(Scratch, usize), DataError> {
        self.zeros_after(&[], shape)
    }

    /// Like [`Self::zeros`], with some short tensors of bytes before it in the file.
    pub(crate) fn zeros_after(
        &self,
        before: &[(&Self, &[u8])],
        shape: &[usize],
    ) -> Result<(Scratch, usize), DataError> {
        self.begin(before, shape, Scratch::zeros)
    }

    /// [`Self::zeros`] for what is not worth the disk, such as one shard.
    pub(crate) fn zeros_in_memory(&self, shape: &[usize]) -> Result<(Vec<u8>, usize), DataError> {
        self.begin(&[], shape, |bytes| vec![0; bytes])
    }

    fn begin<File: DerefMut<Target = [u8]>>(
        &self,
        before: &[(&Self, &[u8])],
        shape: &[usize],
        zeros: fn(usize) -> File,
    ) -> Result<(File, usize), DataError> {
        let mut end = 0;
        let mut info = |tensor: &Self, shape: Vec<usize>| {
            let start = end;
            end += shape.iter().product::<usize>() * tensor.dtype.bitsize() / 8;
            (tensor.name.into(), TensorInfo { dtype: tensor.dtype, shape, data_offsets: (start, end) })
        };
        let mut tensors =
            Vec::from_iter(before.iter().map(|(tensor, bytes)| info(tensor, vec![bytes.len()])));
        tensors.push(info(self, shape.to_vec()));
        let header = Metadata::new(None, tensors).map_err(|error| self.damaged(error))?;
        let mut header = serde_json::to_vec(&header).map_err(|error| self.damaged(error))?;
        header.resize(header.len().next_multiple_of(8), b' ');
        let mut head = [&(header.len() as u64).to_le_bytes()[..], &header].concat();
        let mut file = zeros(head.len() + end);
        before.iter().for_each(|(_, bytes)| head.extend_from_slice(bytes));
        file[..head.len()].copy_from_slice(&head);
        Ok((file, head.len()))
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
