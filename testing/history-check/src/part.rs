//! The parts that tenants play. A part is played by one tenant after another.

use std::ops::RangeInclusive;

use tidewell_types::{Retention, TenantSettings};

use crate::author::Style;

const SHORT_RETENTION: Retention = Retention::Positions { positions: 2000, min_seconds: 0 };

/// What kind of tenant one is, and how hard its clients work.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub number: usize,
    pub settings: TenantSettings,
    /// Whether rivals write it, who never send lost log again. If not, the library's writer does.
    pub forks: bool,
    /// Whether its writers give the entries their times. If not, the servers do.
    pub is_dated_by_writers: bool,
    pub style: Style,
    pub dense_pages: u64,
    /// The most entries in one append.
    pub batch: usize,
    /// Whether it also has a reader that sends many reads at once.
    pub is_hot: bool,
    /// How many times longer than usual its writers and readers pause.
    pub sloth: u64,
    /// The same for its operator, whose chores would keep caches cold and strata few.
    pub neglect: u64,
    /// How long it lives before it must prove its recovery and is deleted, if it ever is.
    pub life_ms: Option<RangeInclusive<u64>>,
}

impl Part {
    pub fn all() -> impl Iterator<Item = Part> {
        (0..54).map(|number| match number {
            ..24 => Part { life_ms: None, ..Part::ordinary(number) },
            24..32 => Part::ordinary(number),
            32..46 => Part { sloth: 2, life_ms: Some(500..=8000), ..Part::ordinary(number) },
            46..48 => Part { dense_pages: 6, batch: 48, ..Part::hot(number, Style::Chains) },
            48..50 => Part { dense_pages: 4000, batch: 12, ..Part::hot(number, Style::Bulk) },
            50..52 => Part { sloth: 20, neglect: 20, life_ms: None, ..Part::ordinary(number) },
            _ => Part { style: Style::Hostile, dense_pages: 2, sloth: 8, ..Part::ordinary(number) },
        })
    }

    /// The same part with the other kind of retention, so that a tenant which got its predecessor's
    /// settings would show.
    pub fn with_other_retention(&self) -> Part {
        let is_short = self.settings.retention == SHORT_RETENTION;
        let retention = if is_short { Retention::default() } else { SHORT_RETENTION };
        Part { settings: TenantSettings { retention, ..self.settings }, ..self.clone() }
    }

    /// The periods share no factor, so neighbouring numbers cover many combinations.
    fn ordinary(number: usize) -> Part {
        let layer_bytes = [Some(16 << 10), Some(64 << 10), Some(1 << 18), Some(1 << 20), None];
        let retention = if number % 7 < 2 { SHORT_RETENTION } else { Retention::default() };
        Part {
            number,
            settings: TenantSettings {
                layer_bytes: layer_bytes[number % 5],
                retention,
                ..Default::default()
            },
            forks: number % 2 == 1,
            is_dated_by_writers: number % 11 < 7,
            style: Style::Mixed,
            dense_pages: [8, 64, 300][number % 3],
            batch: 8,
            is_hot: false,
            sloth: 1,
            neglect: 1,
            life_ms: Some(40_000..=150_000),
        }
    }

    fn hot(number: usize, style: Style) -> Part {
        let settings = TenantSettings::default();
        Part { settings, style, is_hot: true, neglect: 10, ..Part::ordinary(number) }
    }
}
