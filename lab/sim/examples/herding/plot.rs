//! Draws queues over time, one panel above the other and on the same scale.

use anyhow::Result;
use plotters::prelude::*;

const LINES: [(&str, RGBColor); 3] = [
    ("99th percentile of all servers", RGBColor(0xd5, 0x5e, 0x00)),
    ("mean of those that lose cores", RGBColor(0x00, 0x72, 0xb2)),
    ("mean of the rest", RGBColor(0x00, 0x9e, 0x73)),
];
const SHADE: RGBColor = RGBColor(0xec, 0xec, 0xec);

pub(crate) struct Sample {
    pub(crate) at_ms: f64,
    pub(crate) cores_are_held: bool,
    /// As in [`LINES`].
    pub(crate) queues_ms: [f64; 3],
}

pub(crate) struct Panel {
    pub(crate) title: String,
    pub(crate) samples: Vec<Sample>,
}

/// The text of an SVG file.
pub(crate) fn draw(panels: &[Panel]) -> Result<String> {
    let samples = || panels.iter().flat_map(|panel| &panel.samples);
    let end_ms = samples().map(|sample| sample.at_ms).fold(0.0, f64::max);
    let top_ms = samples().flat_map(|sample| sample.queues_ms).fold(0.0, f64::max) * 1.05;
    let mut text = String::new();
    let page = SVGBackend::with_string(&mut text, (960, 640)).into_drawing_area();
    page.fill(&WHITE)?;
    for (number, (panel, area)) in
        panels.iter().zip(page.split_evenly((panels.len(), 1))).enumerate()
    {
        let mut chart = ChartBuilder::on(&area)
            .caption(&panel.title, ("sans-serif", 19))
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(55)
            .build_cartesian_2d(0.0..end_ms, 0.0..top_ms)?;
        let spans = panel.samples.chunk_by(|a, b| a.cores_are_held == b.cores_are_held);
        chart.draw_series(spans.filter(|span| span[0].cores_are_held).map(|span| {
            Rectangle::new(
                [(span[0].at_ms, 0.0), (span[span.len() - 1].at_ms, top_ms)],
                SHADE.filled(),
            )
        }))?;
        (chart.configure_mesh().disable_mesh().label_style(("sans-serif", 15)))
            .x_desc("ms; shaded while a fifth of the servers have lost half their cores")
            .y_desc("longest predicted wait, ms")
            .draw()?;
        for (line, (name, colour)) in LINES.into_iter().enumerate() {
            let points = panel.samples.iter().map(|sample| (sample.at_ms, sample.queues_ms[line]));
            let style = colour.stroke_width(2);
            let mark = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
            chart.draw_series(LineSeries::new(points, style))?.label(name).legend(mark);
        }
        if number == 0 {
            (chart.configure_series_labels().position(SeriesLabelPosition::UpperRight))
                .label_font(("sans-serif", 15))
                .background_style(WHITE.mix(0.85))
                .draw()?;
        }
    }
    drop(page);
    Ok(text)
}
