use anyhow::Result;
use charter::FlaggedPolicy;
use plotters::prelude::*;

use crate::{
    AtCutoff, Book, Calibration, Comparison, Economics, Figures, Lending, Ranking, UnderPolicy,
    plot::{COLOURS, TEXT, frame, legend, svg},
};

const SIZE: (u32, u32) = (520, 400);
/// For plots with a line for each member.
const MORE_COLOURS: [RGBColor; 5] =
    [RGBColor(204, 121, 167), RGBColor(86, 180, 233), BLACK, RGBColor(153, 153, 153), RGBColor(240, 228, 66)];

type Line = (String, Vec<(f64, f64)>);

/// Lines from the origin's corner, with a grey one to read them against.
struct Plot<'a> {
    title: &'a str,
    across: &'a str,
    up: &'a str,
    lines: Vec<Line>,
    guide: Line,
    legend: SeriesLabelPosition,
}

pub fn ranking(rankings: &[(&str, &Ranking)]) -> Result<String> {
    let line = |(name, ranking): &(&str, &Ranking)| {
        (name.to_string(), ranking.curve.iter().map(|&[across, up]| (across, up)).collect())
    };
    Plot {
        title: "Who is declined, as the cut-off falls",
        across: "of those who repaid",
        up: "of those who defaulted",
        lines: rankings.iter().map(line).collect(),
        guide: ("chance".into(), vec![(0.0, 0.0), (1.0, 1.0)]),
        legend: SeriesLabelPosition::LowerRight,
    }
    .draw()
}

pub fn calibration(calibrations: &[(&str, &Calibration)]) -> Result<String> {
    let line = |(name, calibration): &(&str, &Calibration)| -> Line {
        (name.to_string(), calibration.groups.iter().map(|it| (it.mean_risk, it.default_rate)).collect())
    };
    let lines: Vec<_> = calibrations.iter().map(line).collect();
    let most =
        lines.iter().flat_map(|(_, points)| points).fold(0.0, |most, &(across, up)| across.max(up).max(most));
    Plot {
        title: "Calibration, in tenths by risk",
        across: "mean risk",
        up: "defaulted",
        lines,
        guide: ("perfect".into(), vec![(0.0, 0.0), (most, most)]),
        legend: SeriesLabelPosition::LowerRight,
    }
    .draw()
}

pub fn actions(figures: &Figures) -> Result<String> {
    let line = |name: &str, of: fn(&UnderPolicy) -> f64| {
        by_lending(figures, name, |at| of(at.under(figures.policy)))
    };
    let lines = vec![
        line("approve", |it| it.approve),
        line("approve_limited", |it| it.approve_limited),
        line("refer", |it| it.refer),
        line("decline", |it| it.decline),
    ];
    against_cutoff(
        figures,
        &format!("Actions under \"{}\"", figures.policy.name()),
        "of all customers",
        lines,
    )
}

/// `refer` lends what `strict` does, unless the label holder is trusted.
pub fn profits(figures: &Figures, economics: Economics) -> Result<String> {
    let line =
        |name, book: &dyn Fn(&Lending) -> Book| by_lending(figures, name, |at| book(at).profit(economics));
    let mut lines: Vec<_> =
        FlaggedPolicy::ALL.map(|policy| line(policy.name(), &|at| at.under(policy).book)).into();
    lines.push(line("the bank alone", &|at| at.bank_alone));
    against_cutoff(figures, "Profit", "of all that is asked for", lines)
}

pub fn shares(figures: &Figures) -> Result<String> {
    let lines = vec![
        by_cutoff(figures, "predicted to repay", |at| Some(at.approvals)),
        by_cutoff(figures, figures.top_layer.firm_status(), |at| Some(at.certified())),
        by_cutoff(figures, "both", |at| Some(at.certified_approvals)),
    ];
    against_cutoff(figures, "Predictions and certificates", "of all customers", lines)
}

pub fn defaults(figures: &Figures) -> Result<String> {
    let lines = vec![
        by_cutoff(figures, "if predicted to repay", |at| at.default_rate),
        by_cutoff(figures, &format!("if also {}", figures.top_layer.firm_status()), |at| {
            at.certified_default_rate
        }),
    ];
    against_cutoff(figures, "Default rate", "defaulted", lines)
}

pub fn stability(comparison: &Comparison) -> Result<String> {
    let bands = &comparison.bands;
    svg(SIZE, "Customers in each band of risk", |canvas| {
        let most =
            bands.iter().fold(0.0, |most, band| band.shares.served.max(band.shares.candidate).max(most));
        let mut chart =
            frame(canvas, 66).build_cartesian_2d(0.4..bands.len() as f64 + 0.6, 0.0..1.3 * most)?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh().x_labels(bands.len()).x_label_formatter(&|band| format!("{band:.0}"));
        mesh.y_labels(6).y_label_formatter(&percent).max_light_lines(0).label_style(TEXT);
        mesh.x_desc("band, from the safest").y_desc("of all customers").draw()?;
        let served = format!("version {}", comparison.served_version);
        for (name, side, colour) in [(served, -0.4, COLOURS[1]), ("this one".into(), 0.4, COLOURS[3])] {
            let bars = (1..).map(f64::from).zip(bands).map(|(at, band)| {
                let share = if side < 0.0 { band.shares.served } else { band.shares.candidate };
                Rectangle::new([(at, 0.0), (at + side, share)], colour.filled())
            });
            chart.draw_series(bars)?.label(name).legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        legend(&mut chart, SeriesLabelPosition::UpperMiddle)
    })
}

/// Each line has a figure, or none, for each of the periods.
pub fn over_time(
    title: &str,
    periods: &[String],
    lines: &[(&str, Vec<Option<f64>>)],
    format: fn(&f64) -> String,
) -> Result<String> {
    let figures = lines.iter().flat_map(|(_, figures)| figures).flatten();
    let (least, most) = figures.fold((0.0, 0.01), |(least, most), it| (it.min(least), it.max(most)));
    let name = |at: &f64| {
        let is_on_a_period = (at - at.round()).abs() < 0.01;
        periods.get(at.round() as usize).filter(|_| is_on_a_period).cloned().unwrap_or_default()
    };
    // The legend lies above the lines.
    let top = most + (most - least) * (0.14 * lines.len() as f64).max(0.4);
    svg(SIZE, title, |canvas| {
        let mut chart = frame(canvas, 66).build_cartesian_2d(-0.5..periods.len() as f64 - 0.5, least..top)?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh().x_labels(6).x_label_formatter(&name).y_labels(7).y_label_formatter(&format);
        mesh.max_light_lines(0).label_style(TEXT).draw()?;
        for ((name, figures), &colour) in lines.iter().zip(COLOURS.iter().rev().chain(&MORE_COLOURS)) {
            let points = (0..).map(f64::from).zip(figures).filter_map(|(at, figure)| Some((at, (*figure)?)));
            let line = LineSeries::new(points, colour.filled().stroke_width(2)).point_size(3);
            chart.draw_series(line)?.label(*name).legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        legend(&mut chart, SeriesLabelPosition::UpperRight)
    })
}

/// Each curve has a share for 1, 2, 3... months on book.
pub fn vintages(curves: &[(&str, &[f64])]) -> Result<String> {
    let longest = curves.iter().map(|(_, shares)| shares.len()).max().unwrap_or(0) as f64;
    let most = curves.iter().flat_map(|(_, shares)| *shares).fold(0.01, |most, share| share.max(most));
    svg(SIZE, "Defaults by months on book", |canvas| {
        let mut chart =
            frame(canvas, 66).build_cartesian_2d(0.0..longest.max(6.0) * 1.03, 0.0..most * 1.1)?;
        let mut mesh = chart.configure_mesh();
        mesh.x_labels(7)
            .y_labels(7)
            .x_label_formatter(&|age| format!("{age:.0}"))
            .y_label_formatter(&percent);
        mesh.max_light_lines(0).label_style(TEXT).x_desc("months on book").y_desc("defaulted").draw()?;
        for ((name, shares), &colour) in curves.iter().zip(COLOURS.iter().rev().chain(&MORE_COLOURS)) {
            let points = (0..).map(f64::from).zip([0.0].into_iter().chain(shares.iter().copied()));
            let line = LineSeries::new(points, colour.stroke_width(2));
            chart.draw_series(line)?.label(*name).legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        legend(&mut chart, SeriesLabelPosition::LowerRight)
    })
}

fn by_cutoff(figures: &Figures, name: &str, of: fn(&AtCutoff) -> Option<f64>) -> Line {
    (name.into(), figures.cutoffs.iter().filter_map(|at| Some((at.cutoff, of(at)?))).collect())
}

/// It stops where the other plots do, at a cut-off that approves nearly everyone.
fn by_lending(figures: &Figures, name: &str, of: impl Fn(&Lending) -> f64) -> Line {
    let highest = figures.cutoffs.iter().fold(figures.at_cutoff.cutoff, |highest, at| at.cutoff.max(highest));
    let shown = figures.lending.iter().take_while(|at| at.cutoff <= highest);
    (name.into(), shown.map(|at| (at.cutoff, of(at))).collect())
}

fn against_cutoff(figures: &Figures, title: &str, up: &str, lines: Vec<Line>) -> Result<String> {
    let cutoff = figures.at_cutoff.cutoff;
    let most = lines.iter().flat_map(|(_, points)| points).fold(0.0, |most, &(_, up)| up.max(most));
    let guide = ("the charter's cut-off".into(), vec![(cutoff, 0.0), (cutoff, most)]);
    Plot { title, across: "cut-off", up, lines, guide, legend: SeriesLabelPosition::LowerRight }.draw()
}

impl Plot<'_> {
    fn draw(self) -> Result<String> {
        let points = self.lines.iter().chain([&self.guide]).flat_map(|(_, points)| points);
        let down = points.clone().fold(0.0, |down, &(_, y)| y.min(down));
        let (across, up) = points.fold((0.01, 0.01), |(across, up), &(x, y)| (x.max(across), y.max(up)));
        svg(SIZE, self.title, |canvas| {
            let mut chart =
                frame(canvas, 66).build_cartesian_2d(0.0..1.03 * across, 1.03 * down..1.03 * up)?;
            let mut mesh = chart.configure_mesh();
            mesh.x_labels(7).y_labels(7).x_label_formatter(&percent).y_label_formatter(&percent);
            mesh.max_light_lines(0).label_style(TEXT).x_desc(self.across).y_desc(self.up).draw()?;
            let styles = COLOURS.iter().rev().map(|colour| colour.stroke_width(2));
            let guide = (self.guide, BLACK.mix(0.5).stroke_width(1));
            for ((name, points), style) in self.lines.into_iter().zip(styles).chain([guide]) {
                let key = move |(x, y)| PathElement::new([(x - 6, y), (x + 8, y)], style);
                chart.draw_series(LineSeries::new(points, style))?.label(name).legend(key);
            }
            legend(&mut chart, self.legend)
        })
    }
}

pub fn percent(share: &f64) -> String {
    format!("{}%", (1000.0 * share).round() / 10.0)
}
