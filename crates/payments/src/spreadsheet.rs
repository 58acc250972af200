//! Protection of CSV output against formula injection.

use std::borrow::Cow;

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
///
/// A spreadsheet in another locale splits an unquoted field at a semicolon or tab, so the text
/// after one is treated as the start of a cell too.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    const FORMULA_STARTS: [char; 4] = ['=', '+', '-', '@'];
    const CELL_ENDS: [char; 5] = [';', ',', '\t', '\r', '\n'];
    let is_formula = |cell: &str| cell.trim_start_matches([' ', '"']).starts_with(FORMULA_STARTS);
    let cells = text.split_inclusive(CELL_ENDS);
    if !cells.clone().any(is_formula) {
        return text.into();
    }
    cells.flat_map(|cell| [if is_formula(cell) { "'" } else { "" }, cell]).collect()
}

#[cfg(test)]
mod tests {
    use super::escape_formula;

    #[test]
    fn only_formulas_are_escaped() {
        for (text, expected) in [
            ("INV-1", "INV-1"),
            ("=1+1", "'=1+1"),
            (" @SUM(A1)", "' @SUM(A1)"),
            ("a;-2\t+3", "a;'-2\t'+3"),
        ] {
            assert_eq!(escape_formula(text), expected);
        }
    }
}
