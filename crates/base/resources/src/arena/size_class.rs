//! The capacities that buffers can have.

use crate::chunk_pool::SLAB_BYTES;

/// Capacities and addresses are multiples of a cache line.
pub const LINE_BYTES: usize = 64;
/// A slab's first line is its header.
const SLOT_AREA_BYTES: usize = SLAB_BYTES - LINE_BYTES;
/// A slab has at least 16 slots. Larger buffers lie on the heap.
const LARGEST_SLOT_BYTES: usize = SLOT_AREA_BYTES / 16;
/// A buffer's capacity exceeds its length by less than this, so that its handle can hold the difference.
pub const SLACK_LIMIT_BYTES: usize = 1 << 13;

/// Every class's capacity, ascending. Those of slabs are about 3% apart from 2 KiB on.
const CAPACITIES: [u32; 256] = {
    let (mut capacities, mut class, mut bytes) = ([0; _], 0, 0);
    while class < capacities.len() {
        bytes += match bytes {
            ..2048 => LINE_BYTES,
            2048..16_000 => 2 * LINE_BYTES,
            16_000..66_000 => 2048,
            _ => SLACK_LIMIT_BYTES,
        };
        if bytes <= LARGEST_SLOT_BYTES {
            // What is left over at the end of a slab is shared among its slots.
            bytes = SLOT_AREA_BYTES / (SLOT_AREA_BYTES / bytes) / LINE_BYTES * LINE_BYTES;
        }
        capacities[class] = bytes as u32;
        class += 1;
    }
    capacities
};

/// How many classes, from the smallest on, have slabs.
pub const SLAB_CLASSES: usize = first_with(0, LARGEST_SLOT_BYTES + 1);

/// The class of a buffer that is expected to grow, by the class that would fit it. All such buffers go
/// through the same few classes, so that one can take the slot that another has just left. Each is
/// an eighth and three records larger than the last. The first is a single line, since a page of a
/// large tenant often gets one small record before its tail is shed.
const ROOMY: [u8; 256] = {
    let (mut roomy, mut class, mut step) = ([0; _], 1, 3);
    while class < roomy.len() {
        if class >= SLAB_CLASSES {
            step = class;
        } else if class > step {
            let bytes = CAPACITIES[step] as usize;
            step = first_with(step, bytes + bytes / 8 + 4 * LINE_BYTES);
            if step >= SLAB_CLASSES {
                step = SLAB_CLASSES - 1;
            }
        }
        roomy[class] = step as u8;
        class += 1;
    }
    roomy
};

/// The smallest class that fits each number of lines, as far as slabs go.
const BY_LINES: [u8; LARGEST_SLOT_BYTES / LINE_BYTES + 1] = {
    let (mut classes, mut lines) = ([0; _], 0);
    while lines < classes.len() {
        classes[lines] = first_with(0, lines * LINE_BYTES) as u8;
        lines += 1;
    }
    classes
};

const fn first_with(mut class: usize, bytes: usize) -> usize {
    while (CAPACITIES[class] as usize) < bytes {
        class += 1;
    }
    class
}

/// One of the capacities.
#[derive(Clone, Copy)]
pub struct SizeClass(pub u8);

impl SizeClass {
    /// The smallest class that holds `bytes`.
    pub fn fitting(bytes: usize) -> SizeClass {
        SizeClass(BY_LINES.get(bytes.div_ceil(LINE_BYTES)).copied().unwrap_or_else(|| {
            let class = CAPACITIES.partition_point(|&capacity| (capacity as usize) < bytes);
            class.try_into().expect("a buffer holds a little over 1 MiB at most")
        }))
    }

    /// The class for a buffer of `bytes` that will grow.
    pub fn roomy(bytes: usize) -> SizeClass {
        SizeClass(ROOMY[SizeClass::fitting(bytes).index()])
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    #[inline]
    pub fn bytes(self) -> usize {
        CAPACITIES[self.index()] as usize
    }

    pub fn slots_per_slab(self) -> usize {
        SLOT_AREA_BYTES / self.bytes()
    }
}
