//! A table of text, which the terminal and the HTML page share.

use std::fmt;

use comfy_table::{CellAlignment, presets};

pub(super) struct Table {
    pub header: Vec<String>,
    pub rows: Vec<Vec<String>>,
    /// The columns after the first hold numbers.
    pub is_numeric: bool,
}

impl Table {
    /// `header` holds the column names, separated by `|`.
    pub fn new(
        header: &str,
        is_numeric: bool,
        rows: impl IntoIterator<Item = Vec<String>>,
    ) -> Self {
        Self {
            header: header.split('|').map(str::to_owned).collect(),
            rows: rows.into_iter().collect(),
            is_numeric,
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut table = comfy_table::Table::new();
        table
            .load_style(presets::NOTHING)
            .set_header(&self.header)
            .add_rows(&self.rows);
        for (index, column) in table.column_iter_mut().enumerate() {
            column.set_padding((0, 2));
            if self.is_numeric && index > 0 {
                column.set_cell_alignment(CellAlignment::Right);
            }
        }
        formatter.write_str(&table.trim_fmt())
    }
}

/// Rounds down, so that 100% means all.
pub fn format_share(share: f64) -> String {
    format!("{:.2}%", (share * 1e4 + 1e-9).floor() / 100.0)
}
