//! The one look that all pictures share.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use crate::axis::Axis;

/// Okabe and Ito's, which stay apart for colour-blind readers.
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(60, 60, 60),
];
const INK: RGBColor = RGBColor(31, 35, 40);
pub(crate) const GREY: RGBColor = RGBColor(101, 109, 118);
const GRID: RGBColor = RGBColor(228, 231, 235);
const MARGIN: i32 = 16;
const ROW_HEIGHT: i32 = 22;
/// Of the legend's font. SVG is laid out without knowing the reader's fonts.
const LETTER_WIDTH: f64 = 6.8;

pub(crate) fn colour(index: usize) -> RGBColor {
    COLOURS[index % COLOURS.len()]
}

/// Keeps `strength` of the colour, from 0 to 1.
pub(crate) fn faded(RGBColor(red, green, blue): RGBColor, strength: f64) -> RGBColor {
    let fade = |part: u8| 255 - (f64::from(255 - part) * strength) as u8;
    RGBColor(fade(red), fade(green), fade(blue))
}

/// One picture, ready to be drawn as SVG.
pub(crate) struct Chart {
    pub(crate) title: String,
    pub(crate) size: (u32, u32),
    pub(crate) x: Axis,
    pub(crate) y: Axis,
    /// Later ones are drawn over earlier ones.
    pub(crate) series: Vec<Series>,
}

/// Points that are drawn alike.
pub(crate) struct Series {
    /// One without a name is left out of the legend.
    name: String,
    colour: RGBColor,
    look: Look,
    points: Vec<(f64, f64)>,
}

/// How a series is drawn.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Look {
    Line,
    Dashes,
    Area,
    Dots,
    Rings,
    /// A named level, across the whole chart, at the height of its one point.
    Limit,
}

impl Look {
    pub(crate) fn of(
        self,
        name: impl Into<String>,
        colour: RGBColor,
        points: impl IntoIterator<Item = (f64, f64)>,
    ) -> Series {
        Series { name: name.into(), colour, look: self, points: points.into_iter().collect() }
    }
}

type Canvas<'a> = DrawingArea<SVGBackend<'a>, Shift>;

fn font(size: u32, colour: &RGBColor) -> TextStyle<'static> {
    ("Helvetica, Arial, sans-serif", size).into_font().color(colour)
}

impl Chart {
    pub(crate) fn svg(&self) -> Result<String> {
        let mut svg = String::new();
        let canvas = SVGBackend::with_string(&mut svg, self.size).into_drawing_area();
        canvas.fill(&WHITE)?;
        canvas.draw_text(&self.title, &font(19, &INK), (MARGIN, 12))?;
        let top = self.draw_legend(&canvas)?;
        self.draw_plot(&canvas, top)?;
        canvas.present()?;
        drop(canvas);
        Ok(svg)
    }

    /// Returns the height at which it ends.
    fn draw_legend(&self, canvas: &Canvas) -> Result<i32> {
        let (mut x, mut y) = (i32::MAX / 2, ROW_HEIGHT + 4);
        for series in self.series.iter().filter(|it| !it.name.is_empty() && it.look != Look::Limit)
        {
            let width = 44 + (series.name.chars().count() as f64 * LETTER_WIDTH) as i32;
            if x + width > self.size.0 as i32 + MARGIN {
                (x, y) = (MARGIN, y + ROW_HEIGHT);
            }
            let stroke = series.colour.stroke_width(2);
            let line = |from, to| PathElement::new([(x + from, y), (x + to, y)], stroke);
            match series.look {
                Look::Line | Look::Limit => canvas.draw(&line(0, 20))?,
                Look::Dashes => {
                    [line(0, 7), line(13, 20)].iter().try_for_each(|it| canvas.draw(it))?
                }
                Look::Area => {
                    canvas.draw(&Rectangle::new([(x, y - 5), (x + 20, y + 5)], series.fill()))?
                }
                Look::Dots => canvas.draw(&Circle::new((x + 14, y), 4, stroke.filled()))?,
                Look::Rings => canvas.draw(&Circle::new((x + 14, y), 4, stroke))?,
            }
            let style = font(16, &INK).pos(Pos::new(HPos::Left, VPos::Center));
            canvas.draw_text(&series.name, &style, (x + 26, y))?;
            x += width;
        }
        Ok(y + ROW_HEIGHT)
    }

    fn draw_plot(&self, canvas: &Canvas, top: i32) -> Result<()> {
        let room_for_title = |axis: &Axis| if axis.title.is_empty() { 0 } else { 20 };
        let mut plot = ChartBuilder::on(canvas)
            .margin_top(top)
            .margin_left(MARGIN / 2)
            .margin_right(2 * MARGIN)
            .margin_bottom(MARGIN / 2)
            .x_label_area_size(22 + room_for_title(&self.x))
            .y_label_area_size(68 + room_for_title(&self.y))
            .build_cartesian_2d(self.x.clone(), self.y.clone())?;
        plot.configure_mesh()
            .bold_line_style(GRID)
            .light_line_style(TRANSPARENT)
            .axis_style(GRID)
            .label_style(font(15, &GREY))
            .axis_desc_style(font(15, &GREY))
            .x_desc(self.x.title)
            .y_desc(self.y.title)
            .draw()?;
        for series in &self.series {
            let (points, stroke) = (series.points.iter().copied(), series.colour.stroke_width(2));
            let circles = |style| points.clone().map(move |point| Circle::new(point, 4, style));
            match series.look {
                Look::Line => plot.draw_series(LineSeries::new(points, stroke))?,
                Look::Dashes => plot.draw_series(DashedLineSeries::new(points, 5, 4, stroke))?,
                Look::Area => plot.draw_series(AreaSeries::new(points, 0.0, series.fill()))?,
                Look::Dots => plot.draw_series(circles(stroke.filled()))?,
                Look::Rings => plot.draw_series(circles(WHITE.filled()).chain(circles(stroke)))?,
                Look::Limit => {
                    let (across, level) = (self.x.range(), series.points[0].1);
                    let style = font(15, &INK).pos(Pos::new(HPos::Left, VPos::Bottom));
                    let name = Text::new(series.name.clone(), (6, -3), style);
                    plot.draw_series([EmptyElement::at((across.start, level)) + name])?;
                    plot.draw_series(LineSeries::new(
                        [(across.start, level), (across.end, level)],
                        INK,
                    ))?
                }
            };
        }
        Ok(())
    }
}

impl Series {
    /// Lighter than its line would be, but solid, so that stacked areas do not mix.
    fn fill(&self) -> ShapeStyle {
        let RGBColor(red, green, blue) = self.colour;
        let [red, green, blue] = [red, green, blue].map(|part| part + (255 - part) / 3);
        RGBColor(red, green, blue).filled()
    }
}
