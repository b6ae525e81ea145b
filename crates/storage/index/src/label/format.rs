//! The text of a label, which `docs/formats.md` describes.

use bytes::Bytes;
use tidewell_layer::checksum;
use tidewell_types::Malformed;

use super::{Label, decode_eras, encode_eras};

/// The format of the whole bucket. Format 1 had one mutable root for each name, and no such line.
const FORMAT: u64 = 2;
/// The format of a cluster that version 0.2.0 restored, whose names do not begin at index 1.
const RESTORED_FORMAT: u64 = 3;
/// The format of a bucket that has ids in its keys, or in which an adoption is writing such keys.
const ERA_FORMAT: u64 = 4;

pub(super) fn encode(label: &Label, number: u64) -> Bytes {
    let Label {
        id,
        url,
        name,
        endpoints,
        is_backup,
        claim,
        series,
        generation_floor,
        made_by,
        eras,
    } = label;
    let format = match eras.0.last() {
        _ if claim.is_some() || eras.last_cluster().is_some() => ERA_FORMAT,
        Some(_) => RESTORED_FORMAT,
        None => FORMAT,
    };
    let mut text = format!("format {format}\nnumber {number}\nid {id}\nstore {url}\n");
    text.extend(name.iter().map(|name| format!("name {name}\n")));
    text.extend(endpoints.iter().map(|endpoint| format!("endpoint {endpoint}\n")));
    text.extend(is_backup.then_some("kind backup\n"));
    text.extend(claim.map(|claim| format!("claim {claim}\n")));
    text.extend(series.map(|series| format!("series {series}\n")));
    text.extend((generation_floor.0 > 0).then(|| format!("floor {generation_floor}\n")));
    text += &encode_eras(eras);
    text.extend(made_by.iter().map(|version| format!("version {version}\n")));
    Fields::seal(&text)
}

/// Decodes the label that was found under `number`.
pub(super) fn decode(body: &[u8], number: u64) -> Result<Label, Malformed> {
    let fields = Fields::verify(body)?;
    let required = |name| fields.values(name).next().ok_or(Malformed("a line is missing"));
    match required("format")?.parse::<u64>() {
        Ok(FORMAT..=ERA_FORMAT) => {}
        Ok(format) if format > ERA_FORMAT => return Err(Malformed::LATER_FORMAT),
        _ => return Err(Malformed("its format is not valid")),
    }
    if required("number")?.parse() != Ok(number) {
        return Err(Malformed("its number is not that of its key"));
    }
    let claim = fields.values("claim").next().map(str::parse).transpose();
    let series = fields.values("series").next().map(str::parse).transpose();
    let floor = fields.values("floor").next().unwrap_or("0").parse();
    Ok(Label {
        id: required("id")?.parse().map_err(|_| Malformed("its id is not valid"))?,
        url: required("store")?.to_owned(),
        name: fields.values("name").next().map(str::to_owned),
        endpoints: fields.values("endpoint").map(str::to_owned).collect(),
        made_by: fields.values("version").next().map(str::to_owned),
        is_backup: fields.values("kind").any(|kind| kind == "backup"),
        claim: claim.map_err(|_| Malformed("its claim is not valid"))?,
        series: series.map_err(|_| Malformed("its series is not valid"))?,
        generation_floor: floor.map_err(|_| Malformed("its floor is not valid"))?,
        eras: decode_eras(&fields)?,
    })
}

/// Lines of the form `FIELD VALUE`, whose checksum has been verified. The old label had them too.
pub(crate) struct Fields<'a>(&'a str);

impl<'a> Fields<'a> {
    /// Ends the lines with their checksum.
    pub(crate) fn seal(text: &str) -> Bytes {
        format!("{text}crc32c {:08x}\n", checksum(text.as_bytes())).into()
    }

    pub(crate) fn verify(body: &'a [u8]) -> Result<Self, Malformed> {
        let sealed = str::from_utf8(body).ok().and_then(|text| text.rsplit_once("crc32c "));
        sealed
            .filter(|(text, sum)| *sum == format!("{:08x}\n", checksum(text.as_bytes())))
            .map(|(text, _)| Fields(text))
            .ok_or(Malformed("its checksum is wrong"))
    }

    pub(crate) fn lines(&self) -> std::str::Lines<'a> {
        self.0.lines()
    }

    pub(crate) fn values(&self, field: &'a str) -> impl Iterator<Item = &'a str> + use<'a> {
        self.0.lines().filter_map(move |line| line.strip_prefix(field)?.strip_prefix(' '))
    }
}
