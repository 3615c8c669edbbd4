//! Self-contained HTML pages, without scripts.

use itertools::Itertools;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::plot::{Plot, Series, format_number};
use super::table::Table;
use super::tables::{create_series_names, create_sweep_table, create_tables, format_title};
use super::verdict::{Headline, create_target_table, describe_sources, describe_targets};
use super::{Report, SecondReport, UsageWindow};

const STYLE: &str = "
body { font: 14px/1.4 system-ui, sans-serif; color: #1a1a1a; background: #fff; max-width: 1160px; margin: 24px auto; padding: 0 16px }
h1 { font-size: 20px }
.row { display: flex; flex-wrap: wrap; gap: 20px 36px; align-items: flex-start; margin-bottom: 24px }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: 3px 14px 3px 0; border-bottom: 1px solid #e4e4e4; text-align: left }
.numeric :is(th, td):not(:first-child) { text-align: right }
td:first-child { white-space: nowrap }
h2 { font-size: 16px; margin: 28px 0 8px }
svg { max-width: 100%; height: auto }
table { display: block; max-width: 100%; overflow-x: auto }
.verdict { font-size: 18px; padding: 12px 16px; margin: 8px 0; border-left: 6px solid }
.met { background: #e6f4ee; border-color: #009e73 }
.missed { background: #fbeae3; border-color: #d55e00 }
";

fn render_tables(tables: &[Table]) -> Markup {
    html! {
        div.row {
            @for table in tables {
                table.numeric[table.is_numeric] {
                    tr { @for name in &table.header { th { (name) } } }
                    @for row in &table.rows { tr { @for cell in row { td { (cell) } } } }
                }
            }
        }
    }
}

fn render_plots(plots: &[Plot]) -> anyhow::Result<Markup> {
    Ok(html! { div.row { @for plot in plots { (PreEscaped(plot.render_svg()?)) } } })
}

/// The page opens with the verdicts, the source of the figures and what the searches tried.
fn render_page(title: &str, reports: &[Report], headlines: &[Headline], content: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "kvfleet: " (title) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { (title) }
                @for headline in headlines {
                    p.verdict.met[headline.is_met].missed[!headline.is_met] {
                        strong { (headline.label) ": " } (headline.text)
                    }
                }
                p { (describe_sources(reports)) }
                p { (describe_targets(reports)) }
                @for report in reports {
                    @if let Some(search) = &report.search {
                        h2 { "Candidates with policy " (report.plan.policy) }
                        (render_tables(&[search.create_trial_table()]))
                    }
                }
                (content)
            }
        }
    };
    page.into_string()
}

fn create_series(name: &str, points: impl Iterator<Item = (f64, f64)>) -> Series {
    Series {
        name: name.to_owned(),
        points: points.collect(),
    }
}

/// The first plot is the main one.
pub(super) fn create_report_plots(report: &Report) -> Vec<Plot> {
    let faults = report.recovery.iter().flat_map(|recovery| &recovery.faults);
    let mut bands = faults.map(|fault| fault.start..fault.end).collect_vec();
    bands.push(0.0..report.plan.scored_time.start.as_secs_f64());
    let create_plot = |title, series| Plot {
        title,
        x_label: "seconds (warm-up and faults are shaded)",
        format_x: format_number,
        series,
        bands: bands.clone(),
    };
    let by_second = |name, get_value: fn(&SecondReport) -> f64| {
        let seconds = report
            .by_second
            .iter()
            .zip(0u32..)
            .filter(|(second, _)| second.counts.offered > 0);
        create_series(
            name,
            seconds.map(|(second, index)| (index.into(), get_value(second))),
        )
    };
    let mut plots = vec![
        create_plot(
            "Requests/s, by arrival",
            vec![
                by_second("offered", |second| second.counts.offered as f64),
                by_second("good", |second| second.counts.good as f64),
                by_second("refused", |second| second.counts.refused as f64),
                by_second("failed", |second| second.counts.get_failed_count() as f64),
            ],
        ),
        create_plot(
            "Good share, %",
            vec![by_second("all requests", |second| {
                second.counts.get_good_share() * 100.0
            })],
        ),
        create_plot(
            "Longest TTFT, s",
            vec![by_second("completed requests", |second| second.max_ttft)],
        ),
        create_plot(
            "Token hit ratio, %",
            vec![
                by_second("one perfect LRU cache", |second| {
                    second.counts.get_reference_hit_ratio() * 100.0
                }),
                by_second("fleet", |second| second.counts.get_hit_ratio() * 100.0),
            ],
        ),
    ];
    if report.attempts.is_some() {
        plots.push(create_plot(
            "Attempts sent/s",
            vec![
                by_second("first attempts", |second| second.counts.offered as f64),
                by_second("retries", |second| second.sent_retries as f64),
            ],
        ));
    }
    if let Some(usage) = &report.usage {
        let by_window = |name, get_share: fn(&UsageWindow) -> f64| {
            create_series(
                name,
                usage
                    .windows
                    .iter()
                    .map(|window| (window.at, get_share(window) * 100.0)),
            )
        };
        plots.push(create_plot(
            "Utilization, %",
            vec![
                by_window("prefill", |window| window.prefill_busy_share),
                by_window("decode", |window| window.decode_busy_share),
                by_window("busiest link", |window| window.max_link_utilization),
            ],
        ));
    }
    if !report.hot_prefix_copies.is_empty() {
        let points = (0u32..)
            .map(f64::from)
            .zip(report.hot_prefix_copies.iter().copied());
        plots.push(create_plot(
            "Copies of the hot prefix",
            vec![create_series("all workers", points)],
        ));
    }
    let curve = report
        .ttft_curve
        .iter()
        .map(|&(quantile, seconds)| (-(1.0 - quantile).log10(), seconds));
    plots.push(Plot {
        title: "TTFT, s",
        x_label: "percentile",
        format_x: |nine_count| format!("{:.2}", 100.0 - 10f64.powf(2.0 - nine_count)),
        series: vec![create_series(
            "all offered requests, up to the first that did not complete",
            curve,
        )],
        bands: Vec::new(),
    });
    plots
}

pub(super) fn render_report_html(report: &Report) -> anyhow::Result<String> {
    let mut tables = create_tables(report);
    // The terminal shows the summary and the checks last; a page shows them first.
    tables.rotate_right(2);
    let (title, target_table) = match &report.search {
        Some(_) => (format!("Search on {}", report.plan.workload), None),
        None => (format_title(report), Some(create_target_table(report))),
    };
    let content = html! {
        (render_tables(target_table.as_slice()))
        h2 {
            @match &report.search {
                Some(search) if search.answer.is_some() => { "The answer's run: " (format_title(report)) }
                Some(_) => { "The run with the most headroom: " (format_title(report)) }
                None => "Figures",
            }
        }
        (render_tables(&tables))
        (render_plots(&create_report_plots(report))?)
    };
    let reports = std::slice::from_ref(report);
    Ok(render_page(
        &title,
        reports,
        &[Headline::from_report(report)],
        content,
    ))
}

/// The first plot is the main one.
pub(super) fn create_sweep_plots(reports: &[Report]) -> Vec<Plot> {
    let has_loads = reports.iter().all(|report| report.plan.load.is_some());
    let get_x = |report: &Report| {
        report
            .plan
            .load
            .filter(|_| has_loads)
            .unwrap_or(report.offered_requests_per_second)
    };
    let names = create_series_names(reports);
    let create_plot = |title, get_y: fn(&Report) -> Option<f64>| {
        let series = names.iter().unique().map(|name| {
            let runs = reports
                .iter()
                .zip(&names)
                .filter(|run| run.1 == name)
                .map(|run| run.0);
            let points = runs.filter_map(|report| Some((get_x(report), get_y(report)?)));
            create_series(
                name,
                points.sorted_by(|first, second| first.0.total_cmp(&second.0)),
            )
        });
        Plot {
            title,
            x_label: if has_loads {
                "offered load"
            } else {
                "offered requests/s"
            },
            format_x: format_number,
            series: series.collect(),
            bands: Vec::new(),
        }
    };
    vec![
        create_plot("Good input tokens, % of the ceiling", |report| {
            Some(report.ceiling_share * 100.0)
        }),
        create_plot("Good requests/s", |report| {
            Some(report.good_requests_per_second)
        }),
        create_plot("Good share of admitted requests, %", |report| {
            Some(report.admitted_good_share * 100.0)
        }),
        create_plot("p99 TTFT of completed requests, s", |report| {
            report.total.completed_ttft.p99
        }),
    ]
}

pub(super) fn render_sweep_html(reports: &[Report]) -> anyhow::Result<String> {
    let content = html! {
        h2 { "Runs" }
        (render_tables(&[create_sweep_table(reports)]))
        (render_plots(&create_sweep_plots(reports))?)
    };
    Ok(render_page(
        "Goodput against load",
        reports,
        &Headline::list_for_sweep(reports),
        content,
    ))
}
