//! What all our plots have in common.

use anyhow::Result;
use plotters::{
    coord::{Shift, types::RangedCoordf64},
    prelude::*,
};

/// Okabe and Ito's, which the colour-blind can tell apart.
pub const COLOURS: [RGBColor; 4] =
    [RGBColor(213, 94, 0), RGBColor(230, 159, 0), RGBColor(0, 158, 115), RGBColor(0, 114, 178)];
const TITLE: (&str, u32) = ("sans-serif", 20);
pub const TEXT: (&str, u32) = ("sans-serif", 15);

pub type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;
pub type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

pub fn svg(size: (u32, u32), title: &str, draw: impl FnOnce(&Canvas) -> Result<()>) -> Result<String> {
    let mut text = String::new();
    let canvas = SVGBackend::with_string(&mut text, size).into_drawing_area();
    canvas.fill(&WHITE)?;
    draw(&canvas.titled(title, TITLE)?)?;
    canvas.present()?;
    drop(canvas);
    Ok(text)
}

pub fn frame<'a, 'b>(canvas: &'a Canvas<'b>, left_pixels: u32) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut frame = ChartBuilder::on(canvas);
    frame.margin(14).x_label_area_size(44).y_label_area_size(left_pixels);
    frame
}

pub fn legend<'a, 'b: 'a>(chart: &mut Chart<'a, 'b>, position: SeriesLabelPosition) -> Result<()> {
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(position).legend_area_size(14).label_font(TEXT).background_style(WHITE).draw()?)
}
