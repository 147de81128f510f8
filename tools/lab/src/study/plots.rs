use anyhow::Result;
use charter::Epsilon;
use plotters::{
    prelude::*,
    style::text_anchor::{HPos, Pos, VPos},
};
use report::plot::{COLOURS, TEXT, frame, legend, svg};

use super::{Findings, total};
use crate::{
    attack::ATTACKS,
    privacy::{LabelLeak, bound},
    rivals::TopLayer,
};

pub fn flips(findings: &Findings) -> Result<String> {
    let certified = total(findings.in_process(), |_| true).certified_flips;
    let title = format!("Predictions flipped. Of these, {certified} were certified");
    svg((860, 1000), &title, |canvas| {
        let rows = ATTACKS.len() as f64;
        let mut chart = frame(canvas, 230).build_cartesian_2d(0.0..128.0, 0.0..rows)?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_y_mesh().y_labels(0).x_labels(7).x_label_formatter(&percent);
        mesh.max_light_lines(0).label_style(TEXT).x_desc("of the applications attacked").draw()?;
        for (at, attack) in ATTACKS.iter().enumerate() {
            let (x, y) = chart.backend_coord(&(0.0, rows - at as f64 - 0.5));
            let style = TextStyle::from(TEXT).pos(Pos::new(HPos::Right, VPos::Center));
            canvas.draw_text(attack.name, &style, (x - 8, y - canvas.get_base_pixel().1))?;
        }
        for (top, colour) in TopLayer::ALL.into_iter().zip(COLOURS) {
            let bars = ATTACKS.iter().enumerate().map(|(at, attack)| {
                let tally = total(findings.in_process(), |t| {
                    (t.top, t.attack, t.sparing) == (top, attack.name, false)
                });
                let y = rows - at as f64 - 0.12 - 0.19 * f64::from(top as u8);
                Rectangle::new([(0.0, y), (100.0 * tally.share(tally.flipped), y - 0.19)], colour.filled())
            });
            chart.draw_series(bars)?.label(top.name()).legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        legend(&mut chart, SeriesLabelPosition::UpperRight)
    })
}

pub fn quality(findings: &Findings) -> Result<String> {
    svg((860, 480), "What each top layer pays for its certificates", |canvas| {
        let aucs = findings.worlds.iter().flat_map(|world| &world.quality).map(|quality| quality.auc);
        let (least, most) = aucs.fold((1.0, 0.0), |(least, most), auc| (auc.min(least), auc.max(most)));
        let mut chart = frame(canvas, 60).build_cartesian_2d(-3.0..130.0, least - 0.01..most + 0.01)?;
        let mut mesh = chart.configure_mesh();
        mesh.x_labels(7).x_label_formatter(&percent).max_light_lines(0).label_style(TEXT);
        mesh.x_desc("answers certified").y_desc("AUC").draw()?;
        let point = |world: usize, top: TopLayer| {
            let quality = &findings.worlds[world].quality[top as usize];
            (100.0 * quality.certified, quality.auc)
        };
        for (at, world) in findings.worlds.iter().enumerate() {
            let tops = [TopLayer::Plain, TopLayer::Tribunal, TopLayer::SinglesAndPairs, TopLayer::Singles];
            chart.draw_series(LineSeries::new(tops.map(|top| point(at, top)), BLACK.mix(0.3)))?;
            let style = TextStyle::from(TEXT).pos(Pos::new(HPos::Left, VPos::Center));
            let (x, y) = point(at, TopLayer::Singles);
            chart.draw_series([Text::new(world.name.clone(), (x + 1.5, y), style)])?;
        }
        for (top, colour) in TopLayer::ALL.into_iter().zip(COLOURS) {
            let dot = move |at| Circle::new(at, 5, colour.filled());
            let dots =
                (0..findings.worlds.len()).map(|world| Circle::new(point(world, top), 5, colour.filled()));
            chart.draw_series(dots)?.label(top.name()).legend(dot);
        }
        legend(&mut chart, SeriesLabelPosition::LowerLeft)
    })
}

pub fn labels(findings: &Findings) -> Result<String> {
    let leaks = findings.worlds.first().map_or(&[][..], |world| &world.labels);
    svg((860, 440), "Labels read from gradients", |canvas| {
        let mut chart = frame(canvas, 60).build_cartesian_2d(-0.2..leaks.len() as f64 - 0.8, 0.5..1.02)?;
        let epsilon = |&x: &f64| leaks.get(x as usize).map_or(Epsilon::Off, |leak| leak.epsilon).to_string();
        let mut mesh = chart.configure_mesh();
        mesh.x_labels(leaks.len()).x_label_formatter(&epsilon).max_light_lines(0).label_style(TEXT);
        mesh.x_desc("ε").draw()?;
        let line = |of: fn(&LabelLeak) -> f64| (0..).map(f64::from).zip(leaks.iter().map(of));
        let lines = [
            ("true labels, AUC by direction and norm", line(|leak| leak.combined_auc)),
            ("true labels, AUC by norm", line(|leak| leak.norm_auc)),
            ("the model's own AUC", line(|leak| leak.model_auc)),
            ("coin tosses, accuracy", line(|leak| leak.canaries.accuracy())),
        ];
        for ((name, line), colour) in lines.into_iter().zip(COLOURS) {
            let series = chart.draw_series(LineSeries::new(line, colour.stroke_width(2)))?;
            series.label(name).legend(move |at| Circle::new(at, 5, colour.filled()));
        }
        let bounds = line(|leak| bound(leak.epsilon)).map(|at| Cross::new(at, 5, BLACK));
        chart.draw_series(bounds)?.label("coin tosses, the bound").legend(|at| Cross::new(at, 5, BLACK));
        legend(&mut chart, SeriesLabelPosition::LowerRight)
    })
}

/// The axis runs on past 100%, to make room for words.
fn percent(&x: &f64) -> String {
    if x <= 100.0 { format!("{x}%") } else { String::new() }
}
