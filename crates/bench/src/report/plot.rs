//! Line charts as SVG.

use std::ops::Range;

use itertools::Itertools;
use plotters::prelude::*;

/// The Okabe-Ito palette, which color-blind readers can tell apart.
const COLORS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(0, 158, 115),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
    RGBColor(86, 180, 233),
    RGBColor(0, 0, 0),
];
/// A series with at most this many points gets a marker on each.
const MAX_MARKER_COUNT: usize = 20;
const WIDTH: u32 = 560;
const CHART_HEIGHT: u32 = 260;
const LINE_HEIGHT: i32 = 20;

pub(super) struct Series {
    pub name: String,
    pub points: Vec<(f64, f64)>,
}

pub(super) struct Plot {
    pub title: &'static str,
    pub x_label: &'static str,
    pub format_x: fn(f64) -> String,
    pub series: Vec<Series>,
    /// Ranges of x to shade.
    pub bands: Vec<Range<f64>>,
}

impl Plot {
    /// Returns the top left corner of each legend entry. The backend has no font metrics, so
    /// widths are estimated.
    fn lay_out_legend(&self) -> Vec<(i32, i32)> {
        let (mut x, mut y) = (0, LINE_HEIGHT + 4);
        let positions = self.series.iter().map(|series| {
            let width = 28 + 7 * series.name.chars().count() as i32;
            if x > 0 && x + width > WIDTH as i32 {
                (x, y) = (0, y + LINE_HEIGHT);
            }
            x += width;
            (x - width, y)
        });
        positions.collect()
    }

    pub fn render_svg(&self) -> anyhow::Result<String> {
        let points = || self.series.iter().flat_map(|series| &series.points);
        let max_x = points().map(|point| point.0).fold(1e-3, f64::max);
        let max_y = points().map(|point| point.1).fold(1e-3, f64::max) * 1.05;
        let mut svg = String::new();
        {
            let legend = self.lay_out_legend();
            let heading_height =
                (legend.last().map_or(0, |position| position.1) + LINE_HEIGHT) as u32;
            let area = SVGBackend::with_string(&mut svg, (WIDTH, heading_height + CHART_HEIGHT))
                .into_drawing_area();
            area.fill(&WHITE)?;
            area.draw(&Text::new(
                self.title,
                (0, 4),
                ("sans-serif", 18, FontStyle::Bold),
            ))?;
            for ((series, color), (x, y)) in
                self.series.iter().zip(COLORS.iter().cycle()).zip(legend)
            {
                area.draw(&Rectangle::new([(x, y), (x + 10, y + 10)], color.filled()))?;
                area.draw(&Text::new(&*series.name, (x + 14, y), ("sans-serif", 16)))?;
            }
            let mut chart = ChartBuilder::on(&area)
                .margin(8)
                .margin_right(24)
                .margin_top(heading_height)
                .x_label_area_size(40)
                .y_label_area_size(48)
                .build_cartesian_2d(0.0..max_x, 0.0..max_y)?;
            (chart.configure_mesh())
                .max_light_lines(0)
                .bold_line_style(RGBColor(230, 230, 230))
                .label_style(("sans-serif", 15))
                .x_labels(8)
                .y_labels(8)
                .x_desc(self.x_label)
                .x_label_formatter(&|&x| (self.format_x)(x))
                .y_label_formatter(&|&y| format_number(y))
                .draw()?;
            chart.draw_series(self.bands.iter().map(|band| {
                Rectangle::new(
                    [(band.start, 0.0), (band.end, max_y)],
                    BLACK.mix(0.08).filled(),
                )
            }))?;
            for (series, color) in self.series.iter().zip(COLORS.iter().cycle()) {
                let marker_size = if series.points.len() <= MAX_MARKER_COUNT {
                    3
                } else {
                    0
                };
                let line = LineSeries::new(
                    reduce_points(&series.points),
                    color.filled().stroke_width(2),
                );
                chart.draw_series(line.point_size(marker_size))?;
            }
            area.present()?;
        }
        Ok(svg)
    }
}

/// Keeps the lowest and the highest point of each pixel column, which draw the same line as all.
fn reduce_points(points: &[(f64, f64)]) -> impl Iterator<Item = (f64, f64)> {
    let columns = points.chunks((points.len() / WIDTH as usize).max(1));
    columns.flat_map(|column| {
        let extremes =
            (column.iter()).position_minmax_by(|first, second| first.1.total_cmp(&second.1));
        let (lowest, highest) = extremes.into_option().unwrap_or_default();
        let indices = [lowest.min(highest), lowest.max(highest)]
            .into_iter()
            .dedup();
        indices.map(|index| column[index])
    })
}

pub(crate) fn format_number(value: f64) -> String {
    ((value * 1e4).round() / 1e4).to_string()
}
